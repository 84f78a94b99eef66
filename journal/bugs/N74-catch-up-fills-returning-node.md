# N74: a catch-up from the log fills a small disk

**Found by** a model tester of the fixes for disks. **State:** fixed.

- **How it showed:** a node with 310 of 1,000 MiB free missed 400 MiB of writes. It halted when it returned, and in some runs never started again. A disk of 100 GiB kept 355 MiB. Another tester saw it in a restart beside an absent node.
- **Cause:** the catch-up wrote about 100 MiB between two measurements, and the log can run ahead of the databases.
- **Fix:** a follower drops entries once those since its last measurement, or its unapplied ones, exceed a share of its free space. The second bound alone failed 2 of 3 runs, and 3 of 3 with a larger margin in the leader.
- **Cost:** such a follower receives some entries twice.
- **Test:** `TestCatchUpDoesNotOutrunTheMeasurements` and `TestFollowerStoresNoMoreUnappliedEntriesThanItCanApply` in `internal/raftgroup`.
