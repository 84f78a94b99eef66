# J13: an import after a restart of the coordinators expired etcd's history

**Found by** the project's earlier reviews and runs.

**Symptom.** All clients relisted after the cut-over. The import's test had been changed to omit the restart.

**Cause.** A client may have listed the empty cluster at any revision that it had issued, so the import must expire those. A restart continues at the ceiling, and nothing
recorded which lower revisions had been issued.

**Fix.** A cluster that is founded in format 5 has a gap from revision 256 to its first ceiling. No member enters it before a raise of the ceiling has removed it from the catalog.
If the gap is still there, the import keeps the history inside it.

Not built: a catalog flag that gateways set before their first answer, which would have to hold back every kind of request and watch; and a high first revision, which
`max_history_age` would turn into a compaction revision above etcd's.

History still expires where both clusters may really have issued the same revisions: in the 256 that follow each restart.
It also expires below the cluster's revision once the gap is gone, which an earlier attempt or an abort can cause without a restart.

No fix is possible for a revision R that both have issued. A client that listed the empty cluster at R and one that listed etcd at R send the same watch request.
The first lacks all imported objects and must expire, so the second expires too. The expiry is explicit, and costs one relist.

**Cost.** One more catalog commit in a cluster's life, requested at revision 128. Allocations beyond 256 wait for it.

**Tests.** `TestImportKeepsRevisionsHistoryAndTTLs`, with its restart restored and without its padding writes, and `TestNoRevisionOfGapIsIssuedBeforeItsRemoval`.
`TestImportKeepsHistoryAtRevisionsThatBothClustersIssued` shows the case without a fix, and is expected to fail.

## Revisions above 2^20 that a restart has only skipped

`Sequencer.RestartGaps` has a gap for each of up to 64 member starts. Members stay out of those as they do of the first,
and any raise of the ceiling removes them. A raise that only they have caused keeps the first gap.

- **Result:** with etcd at 1.5 × 2^20 and two restarts of the cluster, the watch resumed in 3 of 3 runs. Without them it expired in 10 of 10.
- **Wrong first:** the first ceiling is 2^20 + 1, one above the end of the first gap, so no further gap was added.
- **Cost:** by calculation, a little-used cluster that has restarted stops after about 32 writes until the catalog has committed a raise.
- **Tests:** `TestImportKeepsHistoryAtRevisionsThatASecondRestartSkipped` was the expected failure. `TestNoRevisionOfRestartGapIsIssuedBeforeItsRemoval` covers the members.
