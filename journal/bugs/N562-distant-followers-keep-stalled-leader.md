# N562: with round trips above 1 s, a leader with a stalled disk keeps its shard

**State:** fixed from format version 7. v0.4.0 has it too.

- **Found by:** a model tester of the fixes for stalled leaders.
- **How it showed:** all links had a round trip of 1.1 s, and only the leader's disk stalled, for 50 s. No transfer started, and no put succeeded for 55 to 58 s. LV1 and LV11 allow 32 s.
- **Cause:** one number reports both a follower's links and its disk, so `recordReport` takes a quorum latency above `stalledDiskLatency` for a stall. The controller's `listSuccessors` omits each follower that is 750 ms away or more.
- **Variant:** packet loss delays the transfer below 1 s too. With `DELAY_MS=400 LOSS_PERCENT=2`, two of three runs exceeded the limit of 26 s, by up to 2 s.
- **Fix:** a heartbeat response has the follower's disk latency in its own field. The variant was not rerun. See [reported-stalls.md](../reported-stalls.md) for measurements and costs.
- **Test:** `TestDistantFollowersReplaceAStalledLeader` (controller). `TestKnownIssueDistantFollowersKeepAStalledLeaderInFormat6` is the expected failure of format 6.
