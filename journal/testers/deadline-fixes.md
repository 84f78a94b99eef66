# Deadline fixes

A model tester ran 13a38f9e on real processes, with three etcd members. "The previous program" is the import of c0aa05e0 against the same nodes.
The scripts are in `test/reproductions/deadline-fixes`.

## N502 (low): before format version 5, a key that would not expire early delays the cut-over

A regression of 13a38f9e.

- **Promise:** IM2, and `docs/migration.md`: a late deadline stays, and only an early one delays the cut-over.
- **Trigger:** an election in etcd extends a lease by 4 s, and the key's shard is down for 12 s. Or a client renews a lease, and writes its key again after the lease's first expiry (`TRIGGER=rewrite`).
- **Result:** the import says that the key `would expire before its lease`, and waits. On nodes of v0.4.0 it asks for an abort.
  The previous program finishes the same import, and the key does not expire early.
- **Cause:** `isEarly` uses the lease's entry in `firstExpiries` whatever the key's deadline is, also if all nodes are upgraded and report exact TTLs.
- **Script:** `late-deadline-counts-as-early.py`, 5 of 5 runs, with each trigger in format version 4 and on nodes of v0.4.0. Both controls pass, as do 3 of 3 runs of the previous program.

## N501 (low): an election in etcd is ignored while the last correction waits for a shard

- **Promise:** `docs/migration.md`: an election restarts the quiet period, and each key gets its lease's remaining time at the cut-over, to within 3 s.
- **Trigger:** in format version 5, the storage nodes are down at the end of the quiet period. etcd's leader changes without an interruption of the watch. The nodes return.
- **Result:** the import prints `etcd is quiet` and ends 0.5 s after the election. The key expires 15 s before its lease, which is the lease's age at the election. It keeps the TTL that its writer asked for.
- **Cause:** `addClockLags` waits for the shard after `checkQuietPeriod` and `readCurrentExpiries`, and neither is repeated.
  The previous program waits after `opening the cluster` instead, and its key expires 7 s early, so 13a38f9e has only moved this interval.
- **Script:** `election-during-last-correction.py`, 2 of 2 runs. Without the election, the difference is 0.0 s.

## Tried without a find

Each row ran once. The difference is that between a key's expiry in kshard and in etcd.

| Case | Script | Result |
|---|---|---|
| The storage nodes are killed, or paused, for 12 s after the comparison, while the leases of the shard's first keys end | `check-deadline-after-fault.py` | A difference of 0.5 s and 0.1 s |
| An election in etcd delays the cut-over on v0.4.0. All nodes are upgraded, and format version 5 is activated, during that delay. | The same, with `FAULT=upgrade` | 0.1 s |
| The steps of the new message: interrupt, abort, upgrade, activate and repeat | `check-repeated-import.py` | 0.0 s |
| A leased key reaches an idle shard of v0.4.0, without a fault | The same, with `CONTROL=1` | No delay, and 0.0 s |
| etcd leaves the skipped revisions after the copy | `import-expires-history-without-message.py` (import-fixes) | The import prints its message |

## Leads

These come from reading, and were not run.

- `addClockLags` reads the shards in turn. It misses an outage of one that it has read while it waits for another, and a lag whose sample key becomes overdue meanwhile.
- An ignored lag of 1 s, the tolerance of 2 s and etcd's rounding of 1 s add up to more than the documented 3 s.
- The new message does not say to remove the cut-over file. The repeated import refuses to start until then, and says why.
- Format version 3, and imports with many leased keys, were not tried.
