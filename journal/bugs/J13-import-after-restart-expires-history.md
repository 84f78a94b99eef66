# J13: an import after a restart of the coordinators expired etcd's history

**Found by** the project's earlier reviews and runs.

**Symptom.** All clients relisted after the cut-over. The import's test had been changed to omit the restart.

**Cause.** A client may have listed the empty cluster at any revision that it had issued, so the import must expire those. A restart continues at the ceiling, and nothing
recorded which lower revisions had been issued.

**Fix.** A cluster that is founded in format 5 has a gap from revision 256 to its first ceiling. No member enters it before a raise of the ceiling has removed it from the catalog.
If the gap is still there, the import keeps the history inside it.

Not built: a catalog flag that gateways set before their first answer, which would have to hold back every kind of request and watch; and a high first revision, which
`max_history_age` would turn into a compaction revision above etcd's.

History still expires where both clusters may really have issued the same revisions: if etcd's revision is between 2^20 and the restarted cluster's.
It also expires below the cluster's revision once the gap is gone, which an earlier attempt or an abort can cause without a restart.

No fix is possible for a revision R that both have issued. A client that listed the empty cluster at R and one that listed etcd at R send the same watch request.
The first lacks all imported objects and must expire, so the second expires too. For the revisions above 2^20 that a further restart has skipped, a fix is possible but was not tried:
it needs a gap for each restart. The expiry is explicit, and costs one relist.

**Cost.** One more catalog commit in a cluster's life, requested at revision 128. Allocations beyond 256 wait for it.

**Tests.** `TestImportKeepsRevisionsHistoryAndTTLs`, with its restart restored and without its padding writes, and `TestNoRevisionOfGapIsIssuedBeforeItsRemoval`.
`TestImportKeepsHistoryAtRevisionsThatBothClustersIssued` shows the remaining case, and is expected to fail.
