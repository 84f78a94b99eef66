# N224: a lossless catalog recovery reported lost writes of a removed shard

**Found by** a model tester of the operator's procedures. **State:** fixed in part.

- **How it showed:** a node that had missed `shard remove` raised `unknown_entries`.
- **Cause:** a replica with spans became a fork if the plan dropped its shard.
- **Fix:** after a plan that loses no key, it is kept as `removed-shard-*`, as without a recovery.
- **Cost:** none.
- **Test:** `TestLosslessRecoveryLeavesNoForkOfARemovedShard` (simulation), which fails without the fix.
- **Open:** a former leader whose log ends in uncommitted entries of an earlier term still raises the alarm, since nothing proves that the successor has them.
  `lagging-replica-raises-false-alarm.py` and `TestKnownIssueLosslessRecoveryLeavesAForkOfAFormerLeader` (simulation, expected to fail) show it.
  No fix was built: a proof needs the terms of the source's log, and trusting the plan instead could hide lost writes, as in N292.
