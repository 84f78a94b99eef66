# The cost of a replayed event with hints

## Problem and roofline

After [shared passes](catching-up.md), the 1,000 hinted watches of [E31](bugs/E31-resumed-watches-fall-behind.md) were current after 36 to 53 s. The target is 15 s.

They arrive during 10 s, and some of the last ones are 55 s behind by then. So one pass over about 430,000 events starts at 10 s, whatever was read before.
It must read 90,000 events/s. The load leaves two of the five server cores idle, which allows 22 µs for each event, with the delivery of two thirds of them.

## Decision

**The history takes the capacity that the latest versions leave free.** E31's objects fill a tenth of the value cache, yet the history had only a sixteenth: 5 s.
It now holds about 50 s there. A full cache behaves [as before](change-history.md). The cost is memory: the leader's peak was 1.3 GB of its 2 GiB, and the followers' 0.85 GB.

**A gateway parses each version once.** `attributeCache` is direct-mapped by revision, and verified by the value's checksum. It takes 8 MB of a gateway with 2 GiB, from the first hint on.
Live events use it too.

**The events of a reply are parsed off the loop,** for the attributes of the topic's index.

## Measurements

CPU time for a replayed event in µs, from `perf`, one run each. The script ran at 12% of its rates and objects, on one core, with 512 MiB for each storage node.

| | Before | After |
|---|---|---|
| The replica: reading, verification and encoding | 32 | 4 |
| The gateway's loop: hints and dispatch | 12 | 1.4 |
| The gateway, off the loop | 0 | 3.8 |

The script at its full rates, on five server cores:

| Other processes on those cores | All are current after, s | The last pass, events/s |
|---|---|---|
| 0.7 cores, one run | 18 | 50,000 to 80,000 |
| About 2 cores, three runs | 19, 23, 25 | 25,000 to 65,000 |

Two of those three runs had the first rule of the next section, which did not take effect.

## Tried and rejected

- *Do not restart a pass that will catch up within 7.5 s, by extrapolation.* It never took effect in two runs on the busy host.
- *Restart passes for 1.5 s instead of 15.* In one run, a third of the watches were current after 6 s and all after 16, for a third more reads. That is within the noise,
  and with slow reads the later watches would wait for a whole further pass.
- *Identify a cached attribute by a hash of the whole value.* That took 0.9 µs for each event, and the stored checksum serves as well.

## What remains

- The oldest seconds of the last pass lie below the history, and are read from Pebble at 30,000 to 50,000 events/s instead of 100,000.
- Such an event still costs about 30 µs: 15 for the seek through every sublevel of L0, and 9 for the two values. A new leader has no history.
  One sequential pass over the versions would save the seeks only if it served hundreds of replies, so it would have to keep an iterator and its files open between requests. It was not built.
- In the run of 18 s, more than one core was idle during the last pass. A source has at most eight replies open, and the leader had two scan slots. Neither was varied.
