# Finds of a model tester of core-promises (kshard 7e49007)

Paths are under `internal/`. Scripts are in `test/reproductions/promise-record/`, whose harness they share.
Causes come from reading the code, not from profiles. Other work loaded the machine heavily, which lengthens the stalls of N311.

## N311 (outage): the retried writes of one paused node stall the other writes of a healthy shard

- **Promise:** LV1, P8, P9.
- **Trigger:** three nodes with all roles. The leader's node is paused for 15 s. Its gateway has 500 open puts of one key, which other clients keep changing (16 KB, a few hundred times a second).
- **Got:** when the node continues, puts of an unrelated key through a healthy gateway stall for 21.3 s. With a pause of 10 s, they stall for 12.8 s.
  Conditional writes have the same effect. With only 100 open creates, and one client that updates a value of 500 KB, the stall was 11.5 s, and that client waited 22 s.
- **Cause:** after the change of term, each open write is a retry. `resolveRetry` (`replica/apply.go`) calls `Writer.FindRequest` (`storage/mvcc/writer.go`), which reads every version of the key above `Since`,
  with its value, because the request ID is stored there. Every replica does that in its apply step. The cost is the number of retries times the bytes written during the pause, and nothing bounds it.
- **Repeated:** 5 of 5 in these variants, and 1 of 1 with v0.4.0 (37.5 s). **Control** (the open writes have another key): 0.5 s, exit 0, 3 of 3.
- **Script:** `retried-writes-stall-shard.py`, 90 s. For the last variant, set `OPEN_FLAGS="-operation=create -clients=100"` and `WRITER_FLAGS="-operation=update -value-bytes=500000 -interval=5ms"`.
- **Possible fix:** search once for all retries of a key, or let the leader admit few retries of one key at a time.

## N312 (outage): long namespaces or types take all replicas past their memory limit, and again at each start

- **Promise:** P9, FC1. Under a container limit, DU2 too, since no replica could start; no run had such a limit. The keys are valid, but Kubernetes sends no such names.
- **Trigger:** no fault. Three nodes of 256 MiB have 16 shards. On each shard, a client puts one key with a namespace of 4,000 bytes 4,000 times.
- **Got:** all nodes peak at 330 to 339 MiB resident, and at 325 to 357 MiB after each of two restarts without load.
  One shard suffices with 49,000 distinct names: 341 MiB for namespaces, and 388 MiB for types, which a Compact raises to 495 MiB. During that discard, other puts took up to 1.6 s.
- **Cause:** `segment.scopes` (`storage/mvcc/log_writer.go`) holds the scope of each of up to 4,096 changes, or 16 MiB for each replica, and `loadSegment` rebuilds it at a start.
  `sealSegment` copies all distinct scopes into one batch and one value. `maxRaisedMarkCount` (`storage/mvcc/marks.go`) also bounds a count and no bytes.
- **Repeated:** 2 of 2 with restarts, and once each with distinct namespaces and types. **Controls** (the object's name is long instead): at most 130 and 189 MiB, exit 0.
- **Scripts:** `long-namespaces-exceed-memory-at-start.py`, 1 minute, and `[SCOPE=type] long-scopes-exceed-storage-memory.py`, 2 minutes.
- **Possible fix:** bound the segment and the cached marks in bytes, or the length of a scope.

## Tried without a find

The load and the checker are the earlier testers' `record-check`. The check of each node's peak resident memory, `key-load` and `check-memory-and-stalls.py` are new. All nodes had 256 MiB.

Five records of 130 to 150 s had 287,000 acknowledged changes. **None showed a lost write, a wrong answer, a stall above 10 s or a node above its limit.**

| Layout | Load and faults | Longest request | Peak memory |
|---|---|---|---|
| Both, one run each | A random choice of SIGKILL, SIGTERM, pauses, cut, lossy and delayed links, resets, frozen disks, power loss, and empty, old and copied disks | 3.9 s | 160 MiB |
| Both, one run each | Values up to 1.4 MB, with kills, pauses, cuts, resets and wipes | 1.5 s | 190 MiB |
| Separate coordinators | The shard of Events has no majority for up to 25 s, beside lists and 400 resuming watches | 1.0 s on other shards | 120 MiB |

All had moves, Compact, lease expiry, range deletes and paged lists. The first four also had splits and changes of the shards, and those with separate coordinators had drains.

- **Checked:** P1 to P6, P8, B1, DU1, DU2, AP2, AP3, AP5, AP6, LI1 to LI3, WA2, WA3, WA5, WA8, LE2, MV1, LV1, LV8, the atomicity of range deletes, and the memory limit of P9 and FC1.
- **Partly checked,** by their effect on answers: P7 (moves only), B4, DU3 to DU5, AP7, LI4, LI5, WA4, WA6, LE1, LE4, MV3, LV7 and LV10.
- **Not checked:** all other promises. Among those that a record could show are clock skew, B2, B3, B5, LI6, LI7, WA1, WA7, WA9, LE3, LE5, MV2, MV4, and LV2 to LV6.

Two more records reported only stalls and late expiries, because of the harness: `split` had put other types on the shard of Events, and the balancer had moved its replicas to other shards' nodes.
With `--scopes events`, `check-record.py` now turns the balancer off, and `--commands` must omit `split`.

- `check-memory-and-stalls.py` runs lists, a kill, a split, a wipe, a range delete and a Compact. It passed with 250,000 namespaces, with 150,000 expiring keys, and with 400 values of 1.4 MB: at most 169 MiB, and a probe stalled at most 0.5 s in the first 12 s of each step.
- Continuous range deletes through one gateway did not starve those of a gateway that is 10 to 150 ms away (at most 3.8 s).

## Leads

- N311 at a restart: by reading, a replay of the log repeats the searches. A reply without its large previous value also causes such a retry, without any fault.
- Of 200 concurrent Ranges of 560 MB each on one gateway, none got a response within 60 s. Puts were not delayed.
- `sessionTable.expireSessions` (`replica/session.go`) never deletes a session within a term.
- `state.clears` (`storage/mvcc/state.go`) grows with each move until a compaction, and each history read searches it for each change.
