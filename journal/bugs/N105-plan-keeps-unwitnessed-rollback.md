# N105: without any coordinator, a plan keeps a rolled-back voter

**Found by** a model tester of the second fixes to recovery and disks. **State:** open.

- **How it showed:** one replica was down, all coordinators lost their disks right after a write, and a second replica returned on a snapshot. The two elected a leader without the write, and the third became a fork. It repeated in 2 of 4 runs, and v0.4.0 has it too.
- **Cause:** only the lost coordinators had stored the mark of the write.
- **Fix:** none tried yet. A plan without the witnesses could replace every shard whose longest log is on a minority. After a crash under load that is most shards, and each successor needs the space of a second copy (N102). So a replica whose log is a prefix must first be able to found the successor.
- **Test:** `TestUnwitnessedRollbackCannotOutvoteTheLongestLog` in `internal/tools/recovery` is an expected failure.
