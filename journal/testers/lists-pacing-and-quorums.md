# A model tester of the offer quorum, read-ahead, indexed replays, pacing and backup version 2

The tester wrote none of this code. It ran real processes on 3 cores of a busy machine, from ae21a0a3 to 6dd89621.
It found no lost write and no wrong answer, and two defects of liveness.

## Findings

| Finding | Cause | Fix |
|---|---|---|
| `kshard erase` did not end in 2 minutes during frequent moves, which failed `TestHintsAndErasureStayExactUnderRandomFaults`. | A released span restarted the rewrite of all replicas of its node. | ebb4abf2 repeats only that replica. The test then passed, in one run with less competition for the CPUs. A shard that keeps releasing spans can still delay an erasure. |
| With 30 ms added to each `fdatasync`, a wiped node rebuilt 290 MB in 32 s in both runs, and v0.5.0 in 10 s. | Snapshots bypass the log, so their flushes got only 256 KiB for each of its syncs. | f9693398: 6 s. An erasure took 88 s on that disk before the fix, and was not timed again. |

One observation has no fix. The load was 40,000 reads/s, of which the cluster served 21,000 to 27,000 with caches of 32 MiB.
One storage node was killed, then all three, and then one was paused. Each build served a light load without errors afterward.

| Build | p99 of reads | Reads refused as `too many requests` | Longest delay of an event |
|---|---|---|---|
| v0.5.0 | 3.6 s | 604 | 38 s |
| 0f3ec037 | 5.0 s | 4,931 | 19 s |
| 8b862e99 | 7.2 s | 13,805 | 18 s |

## Runs

An independent checker compared each response of the first four rows with one watch of all keys, during moves and compactions. Each run had 70 to 120 s of faults.

| Subject | Load and faults | Result |
|---|---|---|
| Six and four coordinators, two runs each | Kills, pauses and cuts of a minority or of half of them, with other members for each client; cold starts; wiped disks | No violation |
| Rolling upgrade from v0.5.0, two runs | Six coordinators with TLS, and five nodes with combined roles, with faults during and after the upgrade | Three reads failed as compacted on a gateway of v0.5.0, probably its known bug inside a range delete. None did after its upgrade. |
| Long lists | 40,000 pods, pages of 100 to 10,000 keys, storms of 20 lists; clients that rotate, repeat a page, continue inside a page, pause or abandon the list | 7,575 pages exact |
| Gateways built with `-race` | TLS, values up to 1 MB, resets of connections | No race, no violation |
| `kshard-bench`, two storms | 400 relists, kills, pauses, moves, and clients that stop reading and then die; one gateway with `-race` | No violation, no race, and no charged memory at the end |
| `kshard-bench`, three moves of 150,000 objects | A kill, a kill of all storage nodes and a pause, one in each move | No violation |
| Resumed watches with hints, two runs | Starts up to 7,000 writes old and at the compact revision; range deletes, expiries, moves, index changes, kills and pauses | 2,950 replays with 1.2M events exact, with at least 6,400 indexed reads |
| kshard-apiserver | `TestSharedServerRecordMatchesModel` with 6 rounds | 610 watches and 593 lists exact |
| Disks | 13 tests of `test/faults` on full, stalled and slow disks | All passed |
| Backups, two runs | Files of both programs, from a cluster of v0.5.0, a mixed one and an upgraded one, with values of 0 to 1.5 MB; a continuous backup through kills and moves | Each restore into this release equalled its source, with the added and removed indexes. A cluster of v0.5.0 refuses the new program's restore. |
| Archive and standby | `TestArchiveAndStandbyStayExactUnderRandomFaults` | Passed |
| Reader certificate | 38 commands of `kshard` and `etcdctl`, after a restart of all nodes | Backups, status and reads work, and nothing changed. It cannot show the settings. `etcdctl alarm disarm` exits with status 0 while no alarm is active. |

Not covered: storage nodes with `-race`, kshard-apiserver with TLS, a disk with little bandwidth, and the reference load.
