# N932: the documents overstated what a damaged standby can do

**Found by** a model tester of the operator's procedures. **State:** partly fixed: the documents are corrected. The messages below are unchanged, and have no test.

- **How it showed:** after a recovery of the catalog without a surviving coordinator, `--promote` says that the cluster is no standby, with or without the location. The recovery's plan names no such loss.
  If a shard of a standby has lost its majority, status advises `kshard recover`, which prints a plan and then refuses its code. Each of these failures is explicit.
- **Cause:** only the catalog records a standby's position, and no shard is recovered during an ingest.
- **Change:** docs/backup.md names both cases, and that `erase` and `shard remove` need the promotion.
