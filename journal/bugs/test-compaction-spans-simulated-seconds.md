# A compaction in real time changes a test in simulated time

**Found by** CI. **State:** fixed. It was a defect of the tests.

- **How it showed:** `TestLeaderDelaysItsOwnWritesUntilARepeatedSnapshotConverges` failed with `"143" is not greater than "210"`. On busy CPUs it failed in 3 of 14 runs
  with the race detector, and in 2 of 214 without. A digest of each world's events differed between three runs for 12 of the 187 tests of `raftgroup` that have a world.
- **Cause:** the harness waited after each event until Pebble reported no running compaction. After a flush, another goroutine starts the compaction, so the harness
  could look too early. It did not wait for the flush of a full buffer at all. A compaction of 1 MiB then held its space for seconds of simulated time, the leader's
  disk came close to its reserve, and the leader dropped its log for the snapshot.
- **The product:** that is intended, since the log must not take the reserve. In the failing run, the next snapshot converged 9 s after the check.
  The README now names compactions among the causes of a further snapshot.
- **Fix:** the harness waits for the pool's flushes after each event and each applied entry. It turns off Pebble's automatic compactions and table statistics, and
  compacts the database itself at Pebble's threshold, between two events. It still records a compaction that fills the disk. No limit, seed or check has changed.
- **What failed:** a complete wait for automatic compactions. Pebble selects the next one after it has stopped counting the previous one, and nothing shows that interval.
- **Cost:** the tests compact the whole database, and only a replica's current one. `TestDamageInABlobRewriteDoesNotPanic` keeps automatic compactions.
- **Strictness:** five planted bugs in the space limits fail with the new harness. A sixth, a compaction that reserves no space, failed 4 of 20 runs with the old harness and
  none with the new one. `TestCompactionThatDoesNotFitIsAbandoned` in `engine` finds it.
- **Test:** the digests of all tests of the package are now equal between runs. `TestSnapshotConvergesAfterAnotherFileHasTakenTheSpaceOfItsLog` forces the failing schedule.

## The same kind in `controller`

`TestDocumentedSendBufferAllowsTheMinimumCopyRate` and `TestKnownIssueDefaultSendBufferLimitsTheCopyRate` filled a write buffer, which was flushed in real time.
Their digests varied, though no failure was seen. The harness now has buffers that they do not fill.
