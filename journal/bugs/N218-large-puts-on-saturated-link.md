# N218: concurrent large puts collapsed on a slow link to the storage nodes

**Found by** a model tester of client protocols, with `puts-collapse-on-saturated-link.py` in test/reproductions/client-protocols. **State:** fixed.

- **How it showed:** 20 puts of 900 KB, for which a link of 2 MB/s needs 9 s, took 32 s. Ten failed, and a small put took 25 s.
- **Cause:** each timeout and each change of the route sent the whole value again, while the first copy was still queued. Replies counted for only 4 s after the timeout.
- **Fix:** a large write accepts a late reply until its deadline. Its copy waits while the next hop's send queue could hold the write, or while large writes that were not sent
  later are still being answered. The puts took 13.5, 13.9 and 16.3 s in three runs, without a failure, and no small put took 10 s.
- **Wrong first:** the send queue alone gave 18.6 and 20.3 s, probably because it omits the kernel's buffers.
- **Cost:** a large write that was really lost is repeated up to 2 s later, or after 15 s if its queue never drains. A new leader or owner gets it at once.
  Small writes still wait behind the large ones of their connection.
- **Tests:** `TestLargeWritesAreNotCopiedOntoASaturatedLink` and `TestCopyOfALargeWriteWaitsForTheSendQueueButNotUntilItsDeadline` fail without the fix.
