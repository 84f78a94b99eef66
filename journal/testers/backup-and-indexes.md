# A model tester of continuous backups, indexes and hints

The tester wrote none of this code. It followed `docs/` on real processes, on 3 cores, from 4bd6edcf to e06e5c35.
It found three bugs, all in the backup's commands. No restored state, list or watch differed from the clients' record.

## Findings

| Finding | Cause | Fix |
|---|---|---|
| **Data loss with exit status 0.** `restore LOCATION --promote` with a misspelled or empty location opened the standby without its last segments. | An empty listing counted as the end of the log. | 5d7ee50f |
| **An old state with exit status 0.** If the log ended before the last base, as after an interrupted copy of the bucket, a restore and `--verify-only` only warned. | A base did not count as proof that its segment had existed. | 5d7ee50f |
| **No further backups.** A full location was never pruned. A restart with a shorter `--retention` failed at its first segment. | Pruning followed only a successful write. | e06e5c35 |

From the code alone: `--promote` cannot tell a stalled backup from a stopped source. The documented switch-over now stops the backup's command first.

## Runs under random faults

Both tests take about 2 minutes, and run only with `KSHARD_TEST_FULL_SIZE`.

**`TestArchiveAndStandbyStayExactUnderRandomFaults`** in `test/backup` writes an encrypted backup to SeaweedFS during expiries, range deletes, moves and compactions.
It kills and pauses the backup, the S3 server and the source's nodes, lets a second writer take over, and kills the follower and the standby's nodes. Another follower stays paused for 80 s.
The oracle is a watch of all keys, which must contain every acknowledged put. Three runs had 846,983 changes. All 441 states by revision and the three promoted standbys equalled
the record, and none was inside a range delete.

**`TestHintsAndErasureStayExactUnderRandomFaults`** in `test/lists` adds and removes indexes, splits and moves the pods over five shards, and kills and pauses nodes.
Its filter shares no code with the store. Four runs had 155,145 events, 14 watches each and 13,155 hinted lists at current and past revisions, of whose scans 52 to 68% used an index.
Three of the runs began on v0.5.0 and upgraded under that load. Each ended with an erasure during moves, the removal of an index and a restart, after which no file had the erased label value.

## Single scenarios

| Scenario | Result |
|---|---|
| A shard recovery from a stale survivor, and one from the continuous backup | A gap and a new base. 21 later states each, and the reloaded standby, equalled the source. |
| Each of 14 objects missing, truncated, swapped, or from another backup of the same cluster | 44 complete states, and 11 errors that named a restorable revision. The loss of the last segment went unnoticed, as documented. |
| `--time` every 170 ms, across a kill of the backup | Each state equalled the record, and was at most 1.14 s earlier. A full restore and an undo by prefix were correct. |
| A full location, a full `TMPDIR`, and 8 s of dropped packets to the gateway | Clear errors. The backup had caught up 6.7 s after the partition. |
| Three kills of `--promote` | The fourth command promoted the exact state. |
| A move aborted during its copy with a destination node down, then an erasure and the removal of the index | All three destination nodes had the label value before the erasure, and no file had it afterward. |

Not covered: a prune during a restore's read of the same base, which the paused restores missed; a follower whose segments were pruned did load a later base.
Also not covered: partitions between nodes, a catalog recovery, and hashes of erased labels in index entries. The reader role was only read, with its existing test.

## Reviews

| Commit | Result |
|---|---|
| 902e6ba3 paused the writes during a read of changes | The test was wrong, and no race was hidden. Its reader read all later spans again for each page, and some seeds return one change in a page. It now splits spans as the backup does, and clients write for the first second of each read. With unlimited writes, seed 3 still had no result after 54 s, but advanced steadily. |
| 808fd8f9 doubled the bound on replayed events | The workload had changed: 91bc0116 starts the watches 1 ms apart. The former workload reads 6,435 events, down from 7,622, and the new one 11,786. Without sharing it would be about 200,000. |
| 3ce4fac2 doubled the bound on undelivered events | The commit spaces the reads of bounds by up to 10 ms on purpose, and the test writes one event in each millisecond. The measured lag is 8 events, which is also within the former bound. |
| 05f4cf4d reads term records after an altered value | No defect found. The flag is set in the apply step and stored with the index. The only other source of terms, the backfill, verifies its values first. |
