# E33: the relist storm takes seven times its limit

**Found by** alternating runs of `scripts/measure_load.py storm` on b99bb6da and 495467d5. **State:** open.

- **How it showed:** 99% of the watches were current after 100 to 168 s, against 59 to 67 s on v0.5.0, and read p99 was 97 to 180 ms. On a slower machine, the storm did not end while the load lasted.
- **Cause:** a replayed event costs a replica 30 to 45 µs. The replays take the CPU of the remaining lists, which then end later and have more to replay.
- **Fixed so far:** [history in memory](../change-history.md), [replays in order](../catching-up.md) and [paced lists](../storm-pacing.md). The storm takes [64 to 69 s instead of 174 to 266](../storm-time.md#beside-v060).
- **Open:** the target of 45 s, and the SLO meanwhile. [Listed objects cost too much CPU](../storm-time.md#what-stands-in-the-way).
- **Test:** none, since speed is measured by that script. [E31](E31-resumed-watches-fall-behind.md) has a test of the replays.
