# N261: a leader floods a follower that lacks the space for its entries

**Found by** a developer who ran the free-space tests of `raftgroup` on busy CPUs. **State:** fixed. v0.4.0 does not have it.

- **How it showed:** `TestBacklogDoesNotTakeTheSpaceOfAReleasedBallast` took seconds and hundreds of megabytes. With `-count`, the test program ran out of memory.
- **Cause:** a follower removed the entries that did not fit from an append, and acknowledged the rest. Raft took that for a successful probe and sent the whole
  backlog. The second message was rejected, and the cycle began again, once in each round trip or more often.
- **Fix:** such a follower answers one append with entries each second, and drops the others. The leader then sends one probe for each heartbeat.
- **Cost:** a follower that has space again continues with the next heartbeat, not the next round trip.
- **Test:** `TestLeaderDoesNotFloodAFollowerThatRefusesItsEntries` in `raftgroup`. Without the fix, a backlog of 2 MiB is sent 15 times in under a second.

## The other failures of those tests

- Pebble compacts in real time, so on a busy machine a compaction held its space for many simulated seconds, or began before a test had made the disk small.
  With compactions on, 3 of 48 runs of the four affected tests failed. `compactionTracker` now ends them between two events, and records whether one filled the disk.
- No test closed its databases, so each kept its disks in memory. The package's peak fell from 5.9 GB to 1.6 GB.
