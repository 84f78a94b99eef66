# N502: before format version 5, a key that would not expire early delays the cut-over

**Found by** [a model tester of the fixes](../testers/deadline-fixes.md). **State:** obsolete: formats before 5 no longer run, and the tests of the open case are removed.

- **How it showed:** an election extended a lease by 4 s, and the key's shard was down for 12 s. The import waited although the key's deadline was late (`late-deadline-counts-as-early.py`).
- **Cause:** a leader of v0.4.0 reports stale TTLs, so the import compares each lease with its first expiry instead of the stored deadline.
- **Attempt:** before it delays the cut-over, the import repeats `Begin`, which advances each shard's clock, and reads the stored TTLs again as lower bounds (`experiments/stored-deadline-bounds.patch`).
  The script passed once each by default, as its control, with `TRIGGER=rewrite` and with `TARGET=v0.4.0`. So did the script of N485.
- **Why it was not merged,** by reading: a `Begin` needs every shard, even one without keys, and a gateway finishes the ingest if a shard refuses it. The second scan of all keys adds to the outage.
  An election of a shard would also make the key of two tests in test/upgrade/import_test.go late instead of early, so they would have to exclude elections.
  The fix of N485 stays, because an early expiry is worse than a delay that the activation ends.
- **Test:** `TestKnownIssueLateDeadlineOfAnExtendedLeaseDelaysTheCutoverInFormat4` in `internal/tools/transfer` is the expected failure.
