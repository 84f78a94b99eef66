# N563: beside a slow shard, a leader whose writes take 2 to 4 s stays, and range deletes fail

**State:** fixed. It is a remainder of [N514](N514-stalled-shard-hides-stalled-leader.md). With v0.4.0 the leader stays too, but all range deletes succeeded (one run).

- **Found by:** a model tester of the fixes for stalled leaders.
- **How it showed:** each fsync of one shard's three nodes took 3 s. One of them led another shard with two healthy followers, and kept it for all 45 s, against LV9. Puts there took up to 6 s, and no range delete succeeded for 37 to 50 s. In one run, a watch got no event for 12 s.
- **Cause:** the controller compares a node with the median of the peers of all its groups, and `transferIfDiskIsStalled` looks only at the age of the current write. Two successive writes exceed the fence's timeout of 3 s.
- **Fix:** a leader also transfers after consecutive slow writes, the controller compares a disk above 250 ms with its second fastest peer, and status names each disk above 1 s. Below 250 ms, the median still decides. See [reported-stalls.md](../reported-stalls.md) for measurements and costs.
- **Test:** `TestSlowLeaderBesideASlowShardFailsNoRangeDelete`, `TestSlowLeaderBesideASlowShardLosesOnlyTheOtherShard` and `TestStatusNamesEachStalledDiskOfAShard` (controller), `TestLeaderTransfersAfterConsecutiveSlowWrites` (raftgroup).
