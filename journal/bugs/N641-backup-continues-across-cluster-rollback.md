# N641: a continuous backup continues its chain after the whole cluster was rolled back

**Found by** a model tester, at d7491697. **State:** fixed, except for the cases of [N1011](N1011-rollback-below-a-base.md).

- **How it showed** (`backup-continues-across-cluster-rollback.py`):
  1. Run a continuous backup and a standby. Stop the cluster, copy every data directory, and start it.
  2. Write 2,000 keys, create `rolled-back` and delete `old`. Stop the cluster, and start all nodes on the copies.
  3. Create `acknowledged-after-restart`, write 4,000 keys, and create `last`.

  The cluster has `acknowledged-after-restart`, `last` and `old`. A restore and the promoted standby have `last` and `rolled-back`, a state that never existed.
  Status shows a lag of 0 s and no problem, the backup logs nothing, and its exit status after SIGTERM is 0. With current copies, all three agree.
- **Promise:** exit status 0 shows that every write is saved, and a restore gives a state of the cluster. The rollback itself is outside the model,
  but it is the usual way to undo an upgrade, and the backup also loses writes from after it. The next base repairs the archive, but not the standby.
- **Cause:** a chain continues on the cluster ID alone. Both histories reuse the same revisions. `collector.collectSegment` returns empty segments
  while the cluster's revision is below the archive's, and `sampler.takeMarks` drops those marks, so even that evidence is ignored.
  The cluster may also have overtaken the archive by the time that the backup reconnects, so a comparison of revisions is not a complete check.
- **Fix:** each segment names the last saved change. After it has read the next changes, the writer checks that the cluster's revision is not lower, and that the cluster
  still has that change with that value. Otherwise it starts a new chain.
  If that change is compacted, the writer reads the version that it has left. If there is none, it confirms [a recent live version](N1010-compacted-delete-ends-a-chain.md). If that fails, or a later interval without saved changes is compacted, it starts a new chain too.
- **Cost:** one more call for each segment, and two while the last change is compacted. See also [N714](N714-backup-misses-the-rollback-of-an-idle-cluster.md).
- **Rejected:** holding the history from the last change on. An erasure on an idle cluster would wait for that hold.
- **Tests:** `TestRollbackOfTheClusterStartsANewChain`, `TestCompactionHidesNoRollback` (continuous), `TestCompactionOfAnIdleClusterEndsNoChain` (test/backup).
