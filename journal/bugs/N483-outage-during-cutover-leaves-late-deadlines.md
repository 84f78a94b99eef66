# N483: a shard's outage during the cut-over left late deadlines

**Found by** [a model tester](../testers/import-fixes.md) of imports. **State:** fixed.

- **How it showed:** the storage nodes were down for 20 s while the cut-over waited, and a key expired 20 s after its lease (`delayed-cutover-keeps-late-deadlines.py`).
- **Cause:** a shard's clock stands still without a leader, and the last correction used the deadlines that the comparison had read before.
- **Fix:** each correction first reads one leased key of each shard again, and adds its lag to the shard's other keys. That can only add corrections.
- **Rejected:** a second comparison, which lengthens every cut-over by a pass over all keys.
- **Cost:** two catalog calls and one read for each shard with leased keys, for each correction. The cut-over waits for such a shard, and fails after 2 minutes without it.
  An outage after the last correction delays expiries, as it does in a serving cluster.
- **Test:** `TestCutoverCorrectsDeadlinesOfShardWhoseClockStoppedAfterTheComparison` (tools/transfer).
