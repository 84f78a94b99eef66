# N1: a returning majority served the cluster that a catalog recovery had replaced

- **Found by:** a model tester of the operator's tools.
- **State:** fixed, except for a majority that reaches no recovered node (D6), for which no fix is possible.
- **How it showed:** Updates from one revision succeeded in both clusters. A returning minority did not exit either.
- **Cause:** A node halted only if most configured nodes were of another cluster.
- **Fix:** A recovered cluster's ID keeps 16 bits of the former one and has a generation (see N55), because nodes of different clusters exchange nothing but their IDs. A node halts as soon as it meets one of a later generation. Nodes of an earlier one cannot outvote it.
- **Second fix:** The halt was not stored, so a supervisor's restarts let the majority serve whenever the recovered nodes were unreachable. It is now a record in the node's log, which only `apply` removes (see N183). The plan's confirmation includes the statement that no other disk will run.
- **No fix is possible** for a majority that has never reached a recovered node. Its disks and the messages that it receives are the same as after a power loss with the other nodes down, where P8 requires it to serve. Waiting for all nodes would give up that promise for every cluster. Recoveries by earlier releases have unrelated IDs.
- **Cost:** A rehearsal on copies of the disks stops the original nodes if it can reach them. They then need a catalog recovery.
- **Test:** `TestMajorityOfAReplacedClusterHalts` (catalog), `TestClusterIDOfAPlanShowsTheRecovery` (tools/recovery), `TestRecoverCatalog` (test/operations).
  `TestReplacedClusterWithoutALinkToItsSuccessorIssuesNoRevision` (catalog) is the expected failure for the open case.
