# N1: a returning majority served the cluster that a catalog recovery had replaced

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Updates from one revision succeeded in both clusters. A returning minority did not exit either.
- **Cause:** A node halted only if most configured nodes were of another cluster.
- **Fix:** A recovered cluster's ID keeps 16 bits of the former one and has a generation (see N55), because nodes of different clusters exchange nothing but their IDs. A node halts as soon as it meets one of a later generation. Nodes of an earlier one cannot outvote it.
- **Notes:** The halt is not stored, so that such a mistake is reversible. A former majority that reaches no recovered node cannot know of the recovery, and still serves. Recoveries by earlier releases have unrelated IDs.
- **Cost:** A rehearsal on copies of the disks stops the original nodes if it can reach them. They start again once it is stopped.
- **Test:** `TestMajorityOfAReplacedClusterHalts` (catalog), `TestClusterIDOfAPlanShowsTheRecovery` (tools/recovery).
  `TestReplacedClusterWithoutALinkToItsSuccessorIssuesNoRevision` (catalog) is the expected failure for the open case.
