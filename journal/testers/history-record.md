# Finds of a model tester of history-record (kshard 10cbbfa)

Paths are under `internal/`. Scripts are in `test/reproductions/promise-record/`, whose harness they share. The cause comes from reading the code.

## N391 (delay, minor): a page takes one round trip for each part that it spans

- **Promise:** LV1 (10 s plus 20 round trips). It needs no fault, but a distant gateway and a type with many parts and few keys in each, or a list without a limit.
- **Trigger:** 500 Pods in 400 parts on 8 shards. The gateway is 40 ms from all other nodes. One list with limit 500.
- **Result:** each page takes 17.5 s, with a limit of 10.8 s. Point reads take at most 0.06 s. v0.4.0 takes 17.3 s.
- **Cause:** `listReader.readKeys` (`gateway/listreader.go`) counts the parts in parallel, but reads them one at a time. `startSegments` (`gateway/readahead.go`) reads ahead only within the first part.
- **Script:** `list-of-many-parts-exceeds-stall-limit.py`, 1 minute.
- **Repeated:** 2 of 2, and 1 of 1 with v0.4.0. **Control** (no split): 0.2 s, exit 0. A record with 400 parts on busy CPUs had one list of 12.2 s, partly during a fault.

## Tried without a find

Eighteen records of 2 to 4 minutes had 746,000 acknowledged changes, 2.4 million responses and 4.2 million events.
**None showed a lost write, a wrong answer, a crash or a node above its memory limit.** Apart from the list above, the longest request outside an excused outage took 6.3 s.

The load and most checks are the earlier testers' `record-check`, which detected all 18 planted violations. These checks are new:

- A range is empty at the revision of its range delete's response.
- Watch creations, progress requests and `progress_notify` are answered within the stall limit, the last two with a fresh revision.
- No revision is compacted before `min_retention` (`-checked-retention`). It fails if the cluster's setting is shorter. No planted violation tests the other new checks.

The faults `low`, `full`, `mixed`, `throttle` and `flap` of `check-record.py` are new too. The first two records lacked all of this.

- **Layouts:** separate coordinators (10 records, two with three zones); three nodes with all roles (7, one a mix with v0.4.0 in format 4); five replicas (1).
- **Faults,** chosen at random: SIGKILL, SIGTERM, pauses and cuts of up to 68 s, periodic pauses, one-way, lossy, delayed and flapping links, resets, power loss with torn sectors,
  frozen and slow disks, empty, old and corrupt disks, disks with 4 to 25% free, and full disks with repeated starts, also on all nodes.
- **Beside them:** moves, splits, drains, shard removals, changes of the coordinators, Compact, compaction of single shards under disk pressure, lease expiry and range deletes.
- **Checked:** P1 to P6, P8, B1, DU1, DU2, AP2, AP3, AP5, AP6, AP9, LI1 to LI3, WA2, WA3, WA5, WA8, LE2, MV1, LV1, LV8, and the memory limit of P9 and FC1.
- **Partly checked:** P7 (no clock skew), B4, DU3 to DU5, DU8, DU9, DU11, DU16 (only puts are refused, and change nothing), AP7, LI4, LI5, LI7 (not early), WA1, WA4, WA6, WA7, LE1, MV3, LV7 and LV10.
- **Not checked:** all other promises, except for those below. Among those that a record could show are clock skew, B2, B3, B5, LI6, LI8, WA9, LE3, LE5, MV2 and MV4.
  The records had none of the floods, malformed requests, backups, imports or recoveries of the known bugs.

`check-failover-bounds.py` measured the durations of LV2 to LV6 and LE4, once in each layout:

| Measurement | Three nodes | Separate coordinators |
|---|---|---|
| Gap of puts after a leader's kill, pause | 0.10 s, 0.51 s | 0.12 s, 0.63 s |
| The same after its cut from the gateway, from the coordinators | 0.46 s, 0.50 s | 0.53 s, 1.98 s |
| Longest gap of reads of an idle key in those faults | 0.07 s | 0.07 s |
| Withdrawal, return of a gateway | 3.7 s, 1.2 s | 3.7 s, 1.3 s |
| Delay of an expiry | 2.4 s after 7 kills, 2.5 s after 55 moves | 2.2 s after 6 kills, 2.7 s after 52 moves |

A storage node that had been 70 or 500 ms away for 15 s delayed no list of 400 or 64 parts.

## Leads

- Each move appears to delay an expiry by 30 to 50 ms. By reading, `shiftDeadlines` (`replica/apply_move.go`) loses the time from a chunk's export to its import. The documents name only elections.
- N391 beside a slow replica, before the controller marks it as slow: `selectReplica` (`net/shardclient/replica.go`) compares latencies in steps of 750 ms.
- Not run: lease renewals on a nearly full shard, a full `/dev/shm`, a disk without free inodes, and TLS.
