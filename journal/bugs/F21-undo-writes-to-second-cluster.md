# F21: an undo wrote into a second cluster

- **Found by:** a model tester of backup and recovery.
- **How it showed:** With endpoints of two clusters, 24 of 50 Secrets went to the wrong one.
- **Cause:** The etcd calls used their own round-robin client. Admin calls and most calls of a restore had no check of the cluster either.
- **Fix:** See F52 for the shared client. The etcd calls use it too. A connection states its cluster before it carries a call, and never reconnects, so a load balancer or a reused address cannot change the cluster unnoticed.
- **Notes:** Checking the header of each response, as the tester proposed, would come after the write.
- **Cost:** An undo writes through one gateway instead of all.
- **Test:** `TestEndpointsOfTwoClustersAreRefused`, `TestFailoverDoesNotReachAnotherCluster` (base/admin).
