# Review of the offer quorum, read-ahead, borrowed workers and the backup format

A model that wrote none of the code read the changes from 57b8de12 to 6dd89621. It found no wrong answer, lost write or data race, and two faults of liveness.

## Findings

| | Finding | Evidence | Fix |
|---|---|---|---|
| 1 | With an even member count, half of the members sufficed for a choice (4a3ca878), which let the next allocation start. While exactly half were reachable, each tick added an allocation that could not complete, with its own resend timer. | 100 calls left 100 active allocations instead of one. | ae21a0a3, with `TestCallsShareOneAllocationWithoutAMajority` |
| 2 | `TestRolledBackDiskIsSetAsideAfterALostMajority/1` failed. The product and the test's premise were both right. Simulated nodes have log segments of 8 KiB, but the recovery opened their logs with the default size. It took a recycled segment for a new file, and its former contents for a damaged record. | Both suspect replicas had a tail of old bytes, and `mayBeRecycled` was false. Real nodes and `kshard recover` use one size. | d45cd292 passes the size. The test is unchanged. |
| 3 | No test checked the bounds of keys and shards under faults without the whole simulation, and the test of claims had neither 2 nor 6 members. | | f43012fd |
| 4 | A late point read returned to its window without limit while the shard answered cache hits (e9a291b2), and each new batch discarded the previous reply. A slow miss that did not fill the cache therefore never ended. | With a disk delay of 300 ms, the read failed after 20 s. Through the leader it took 405 ms. | b872ad9f, with `TestSlowCacheMissIsAnsweredBesideCacheHits` |

The first guess for finding 2 was a write that the power loss had torn. The simulation keeps all or none of the unsynced data there.
Two earlier tests for finding 4 passed: the cache also proves that a key is absent, and with few hits the slow replies raise the hedge delay until one arrives in time.

`TestFaultsKeepBoundsAtOrAboveTheBasesOfEarlierWrites` passed 6,000 seeds with 2 to 6 members, and the tests of claims and of order passed 2,000 and 1,000. Each of five failpoints, among them
`offer-quorum-misses-majority`, fails 10 to 33 of its 40 seeds. Two of its first 3,000 seeds had failed because the test's catalog cleared `HasBounds` in a new epoch, which the real one never does.

## Subjects

| Subject | Commits | Result |
|---|---|---|
| The offer quorum K | 4a3ca878, 0ba2a3d7 | Every argument intersects the offers at or below the choice with a majority: of counters, bound reports, attestations or stopped members. K offers suffice for each. Barriers and the compaction revision rely on the majority that completes an allocation, which is unchanged. A client of v0.5.0 chooses above at least K offers, so both kinds can run together. |
| Indexed replays | 5b32ca81 | A key that matches before or after a change above `After` has an index entry that is open or ends above it. The replica declines if `After` is compacted or precedes the index. No other watcher can find the topic. |
| Read-ahead and the queue of long lists | ba62b61d, e3b93f3e, 9c4817b2 | A buffer checks access and releases again for each request. Messages to the own node are encoded, so no gateway changes a buffer. A wrong `PageBytes` would fail the list, and only an unpinned list that has sent nothing restarts. |
| Borrowed workers | 07abec08, f447aec0 | `isWaiting` passes the ownership under the mutex. After each borrowed turn comes another pass or a wake-up. |
| Pacing, and the search for a retry | 941f5106, 965d7898 | A flush may wait for a log write, but never the reverse. The search trusts the same cache lookup as a compare. |
| Backup files and segments | 06fc56b9, 501fe63b | Only version 1 of the file was released. Backups of v0.1.0 to v0.5.0 restore, and so does one that this program takes of a v0.5.0 cluster. The program of v0.5.0 saves and restores a new cluster, and refuses version 2 by name. |
| Deleted compatibility code | 96c31482, e7225174 | v0.5.0 sends no message below format version 3, declares every allocation, reports a positive quorum latency, and reads no field of a health query. |
| Pings, ranks and the split of `raftgroup` | 14e7ca8d, a6cbb87b, 31e406f0, 9246b879, cad05b0b | The first three affect only timing. The rewritten loops and the vote guard have equivalent conditions. |
| Cold followers, and the erasure of one replica | ef3d9bd2, ebb4abf2 | A follower only refuses more requests, and its leader still serves them. A repeated erasure starts from the beginning of that database. |
| The bounds of an overload | e9a291b2 | A gateway of v0.5.0 passes a read with `ReplicaReadBusy` to the leader. A repeated read gets new bounds and keeps its deadline, as does a retry that waits for the budget. |
| The window of a move, and probe slots | fe2acd08, 431401d4 | Both change only timing. They were read, and came after the last run of seeds. |

These runs passed: the race detector on `grpcserver`, `frontend`, `transport`, `engine`, `archive` and `backup`; the rolling upgrade under load and the mixed cluster; 100 seeds from 1400000 with "index changes",
100 from 1410000 with "sequencer churn", and with all faults 400 each from 1420000 and 1430000, 900 from 1440000 and 600 from 1450000, each on the newest commit.

## Changed tests

A comparison of the simulation and the fault suites that ignored names and strings showed no changed limit, duration, workload or seed.

| Commit | Change | Is the new test as strict? |
|---|---|---|
| 7d0ad463 | It waits for a restored index before it checks the lists. | **Not quite.** No promise requires the index at once, but the lists during its construction were no longer compared. The test now compares them first. |
| 03ae42ea | The simulation accepts the refusal "the index does not fit". | Yes for answers. It accepts that refusal with any free space. |
| 96c31482 | It removed `TestEpochWithBoundsRefusesUndeclaredWrites`. | Yes. Such a request has format version 2, which no longer decodes. |

## Leads

1. This comes from reading, was not reproduced, and applies to v0.5.0 too. `recoverTail` infers from a file's size whether it was recycled, but a short segment without a salt can be recycled as well.
   A restart before its former contents are overwritten would make the disk suspect without need. That loses no data.
2. All four [seeds with too few writes a second](rare-seed-failures.md) have a `LargeValues.BacklogBytes` of 16, as half of all seeds do. That allows about one open write for each gateway and shard.
   With 4 MiB, the two that were replayed pass, but they then draw other faults, so this proves nothing.
