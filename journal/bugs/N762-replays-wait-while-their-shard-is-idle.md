# N762: replays wait while their shard is idle

**Found by** a model tester, on real processes. No release has it. **State:** fixed.

- **How it showed:** 50 watches of distinct namespaces replayed 24 MB each to clients that read 4 MB/s. A fast watch that resumed 5 s later got no event for 21 s, while all nodes used 0.45 cores. That breaks P9.
- **Cause:** the first replay in the order read its limit of unsent events within milliseconds, and then waited for its client. It kept its reservation of the shard for one or two more maintenance runs, so each queued replay cost up to 0.5 s.
- **Fix:** a replay that has stopped reading releases its shards at once, and the next one starts. The fast watch then took 0.5 and 0.7 s, and no watch had a gap above 0.3 s.
- **Test:** `TestReplaysOfSlowClientsLeaveTheShardToTheNextOne` (watch).
