# F27: a stalled shard retains the shared log

**Found by** a model tester of disks. **State:** fixed.

- **How it showed:** after a shard lost both followers during writes, the log of its former leader grew to over 830 MiB on a disk of 1,000 MiB.
- **Cause:** the relocator skipped a tail above 1/1024 of the disk, but a leader may have over 8 MiB uncommitted. It also skipped every replica with a
  leader, such as one that waits for a snapshot.
- **Fix:** it relocates up to 32 MiB of any replica whose old entries are not known to be committed. The reproduction's log now ends at 95 MiB.
- **Cost:** the event loop reads up to 32 MiB at once, as it read 16 MiB on a large disk.
- **Test:** `TestLargeUncommittedTailDoesNotRetainTheLog` in `raftgroup`.
