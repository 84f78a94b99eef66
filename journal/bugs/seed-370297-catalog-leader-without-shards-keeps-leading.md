# A catalog leader that reaches no shard leaves a fenced span without service

**Found by** seed 370297 of `kshard-sim` at 10cbbfa. **State:** fixed.

- **How it showed:** under lasting link faults, writes to the span of an aborted move stalled until the check ended after 17 s, which breaks P8.
- **Cause:** two rules conflicted. The catalog's leader reached no storage node, so its controller requested a transfer four times a second.
  The leader ignored each, because the successor's quorum took 356 ms and its own about 7 ms. Nothing lifted the source's fence.
- **Fix:** a coordinator that lacks a shard's majority tries the other coordinators as relays, as a gateway already did. Both leaders have direct links to a majority
  of the coordinators, so one of those reaches both. Links between Raft peers keep their candidates.
- **Rejected by reasoning:** forcing the transfer. The slower successor would return the leadership after 2 s.
- **Cost:** while a shard's majority is unreachable, each ping of a coordinator to one of its silent nodes tries up to two further relays.
- **Wrong first:** a test in which one coordinator reached the shards and had a fast quorum. It became the leader, and the test passed without the fix.
- **Wrong second:** relays after 1.5 s, as for a gateway. They preceded the ordinary transfer, so the leader stayed on relays, and `TestLeadersTransferWorkThatTheyCannotFinish` failed. A coordinator now waits 6 s.
- **Test:** `TestFastCatalogLeaderThatLacksAllShardsFinishesAMove` in `internal/simulation` fails without the fix. The seed passed with the first version.
