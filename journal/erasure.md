# Erasing compacted values

**Problem.** After 100 Secrets were encrypted and compacted, their plaintext stayed in every replica's files. Pebble keeps tables that no write overlaps and
blob files that are mostly live, and the log reuses its segments.

**Decision.** `kshard erase` and Defragment run the three phases of `internal/server/erasure`. Afterward 0 of 100 passwords remained in the database files.
`TestErasedValuesLeaveAllFiles` searches all files, after a move and a crash.

| Option | Why not (reasoned, not measured) |
|---|---|
| A manual Pebble compaction | It skips tables of the last level, and keeps their blob files. |
| A garbage ratio of zero for blob files | Pebble rewrites the emptiest file first, so new garbage could starve an old file. |
| Independent nodes, without a barrier | A move or a snapshot can carry old values to a finished node. |
| A periodic erasure | Each run rewrites all live data. |

A compaction keeps the value that the write at its own revision replaced, so Defragment compacts one revision further [if that has no write](bugs/E44-defragment-discards-compaction-revision.md).

A node pauses for three times the duration of each compaction, which is a guess, and for [at most 3 s](bugs/N822-erasure-waits-on-saturated-nodes.md).
