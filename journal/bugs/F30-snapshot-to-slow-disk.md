# F30: a snapshot to a slow disk never ends

**Found by** a model tester of disks. **State:** fixed.

- **How it showed:** 640 MiB to a disk that writes 20 MiB/s took 8 attempts in 128 s, none complete.
- **Cause:** the write of one chunk waited for a whole flush, and the sender drops a transfer after 10 s of silence.
- **Fix:** during a write, the fetcher requests the next chunk every 2 s, for up to 5 minutes. That needs no new message, so it works with a sender of
  v0.4.0. The reproduction now takes one attempt of 48 s.
- **Cost:** one discarded chunk of 1 MiB for each 2 s of waiting.
- **Test:** `TestSnapshotSurvivesAWriteThatOutlastsTheTransferTimeout` in `raftgroup`.
