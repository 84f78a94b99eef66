# D22: any client could make all nodes rewrite their files, again and again

**Found by** a model's review of the documents, and of the code. **State:** fixed. The cost of one erasure under load is still not measured.

- **Cause:** Defragment needed only a client certificate. Each call allocated a new barrier, so `etcdctl defrag --cluster` caused up to one rewrite for each gateway.
- **Fix:** with TLS, Defragment needs the admin certificate and is logged as an admin action. The barrier is now the erased revision itself, so a node rewrites its files once for a revision, whichever gateway asks.
- **Kept:** an erasure continues after its client has gone, because etcdctl gives up after 5 s and `min_retention` is 30 minutes.
- **Limit:** a barrier from a gateway of v0.6.0 is above its revision. Until a node restarts, it can make that node skip the second rewrite that follows the return of a silent node, for revisions below that barrier.
- **Cost:** scheduled `etcdctl defrag` jobs with a client certificate now fail. No format changes.
- **Tests:** `TestErasedValuesLeaveAllFiles` counts the rewrites, and the TLS test of `test/operations` checks the certificate.
