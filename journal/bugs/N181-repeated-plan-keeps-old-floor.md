# N181: a repeated plan kept the revisions of an older one

**Found by** a model tester of recovery plans.

- **How it showed:** a plan was written, a backup was restored instead, and the plan was repeated later with the same `--output`. The recovered cluster started below the restored one.
- **Cause:** the command keeps a file with the same confirmation code, which does not cover the revision floor.
- **Fix:** it refuses to keep the file if a later restore or plan of the same data is recorded.
- **Cost:** that repetition needs another `--output`.
- **Test:** `TestPlanFileIsNotKeptAfterALaterRestore`, which fails without the call of `IsSuperseded`.
