# N154: with four endpoints, a partial backup never skipped a shard that refuses at once

**Found by** a model tester of upgrades and backups.

- **How it showed:** `backup --skip-unreachable` failed after 2 minutes beside a shard that awaited its fill. So did an undo and a plan with eight endpoints.
- **Cause:** since N42 and N116, timeouts do not run while the connections transfer 8 KiB in an interval. Ten refusals a second, each followed by a probe of all endpoints, exceeded that.
- **Fix:** 1 KiB is deducted from the traffic for each refusal and each probe.
- **Cost:** beside a call that is refused repeatedly, a transfer below about 10 KiB/s for each endpoint can count as idle.
- **Test:** `TestConnectedTimeoutRunsWhileCallsAreRefused`.
