# N113: a partial backup takes a lost shard for reachable

**Found by** a model tester of the second fixes to import, backup and undo. **State:** fixed.

- **How it showed:** after `shard remove 1`, `backup --skip-unreachable` failed after 120 s.
- **Cause:** the fix of N42 probes a shard's first key. A gateway answers for `/registry/pods0` by itself, as for a health check.
- **Fix:** the probe covers two keys.
- **Cost:** none.
- **Test:** `TestProbeOfAShardIsNoHealthCheck` in `internal/tools/transfer`, which fails with a probe of one key.
