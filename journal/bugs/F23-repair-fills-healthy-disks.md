# F23: a repair fills healthy disks, and a full node cannot start

**Found by** a model tester of disks. **State:** fixed.

- **How it showed:** with disks 57 to 59% full, the repair of one dead node filled four others in turn, and an unrelated shard was down. A drain did
  the same.
- **Cause:** the controller ignored the shard's size, and the fetch never tested free space. A start copies the log's last segment and writes
  manifests before it deletes any garbage.
- **Fix:** the controller selects only a spare that has reported enough space for the shard and for its other incoming replicas. Each node has one
  account (`storage/diskspace`), from which a snapshot reserves. A required move is planned the same way. One that still fills its destination is
  remembered with its size. A start on a full disk deletes a ballast file.
- **What failed:** the ballast was first created a second after the start, and the process test killed its node before that. The first moves in parts
  got ever smaller, and filled their destination anyway.
- **Rejected:** deleting unlisted databases before the log is open. After a rollback of the log, such a database may be the newest copy.
- **Cost:** 32 MiB on each node. A repair that does not fit leaves its shard with one replica fewer, and status says so.
- **Limits:** a disk that an earlier release has filled has no ballast.
- **Test:** `TestRepairAndDrainWaitForASpareWithEnoughSpace` and `TestRequiredMoveWaitsForSpace` in the controller;
  `TestNodeStartsOnADiskThatItsOwnFilesHaveFilled` and the seeded `TestKillsDrainsAndMovesFillNoDisk` in `test/faults`.
- **On 100 GiB:** the drain of a shard of 1,500 MiB waited beside a spare with 2,300 MiB free, and status gave the reason.
