# F49: status called a stop safe although a sequencer member did not run

- **Found by:** a model tester of operations.
- **How it showed:** A node restarted without the coordinator role. Status had no problem, and the stop of another node ended all writes.
- **Cause:** The node kept its catalog replica, but started its sequencer member only with the role.
- **Fix:** Every node with a disk runs the member when an epoch names it. Status reports a catalog replica on a node without the role, and an unfinished change of the sequencer's members.
- **Cost:** None measured.
- **Test:** `TestCatalogReplicaWithoutTheRoleRunsASequencerMember` (controller).
