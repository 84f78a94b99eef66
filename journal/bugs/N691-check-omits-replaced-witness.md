# N691: a disk check omits a replaced witness that holds the only intact LSN

**Found by** `TestListChangesLoseNoAttestedLSN`, seed 220, a model of changes of the witness list. It was not shown on real processes. **State:** fixed, except for a list that recurs.

- **How it showed:** witnesses 1 and 2 of three attested an LSN. Node 3 replaced node 2, and node 1 returned on a snapshot before node 3 had merged. The answers of all three current witnesses then confirmed a disk without that LSN.
- **Cause:** the answers of all witnesses were always a quorum, "since no further evidence exists". The replaced one is further evidence. A check did not ask it, and a merge did not wait for it.
- **Fix:** both ask it. If the answers include no certain intact holder, and a successor in an odd list has not merged, they wait for it, or for the operator. 
  A node that knows the list only from a message takes the replaced one from its view, and waits for a view that has the successor.
- **Safety:** after one change, an LSN keeps more than f holders in the new list in every case but one. An addition keeps the former W, and a removal or a replacement W-1. That is at most f only for a replacement in an odd list, and only until the successor has merged.
- **Wrong guess:** the first fix waited for the view with the new list. After a power loss, no disk may have its commit index, so all nodes could have waited for good.
  It also believed a witness with a former list that called its list final. The count of a removed witness had that mistake too, although the second round of a start hid it.
- **A list that recurs:** a snapshot's view can have the nodes of the current list, because a coordinator has left and is returning (1 of 2,000 seeds). The check therefore also waits while a new witness does not call the list final.
  Format 5 lacks that answer, and a view that names the predecessor of the earlier change is still believed. Either needs a snapshot that gets no newer view within the grace period of 1.5 s, besides the two rollbacks.
- **Cost:** if a dead one of three coordinators has just been replaced, and another's machine restarts before the successor has merged, the cluster waits for an operator, as it does before the replacement.
- **Tests:** `TestAllWitnessesAreNoQuorumWithoutAReplacedHolder`, and that model. `TestKnownIssueRecurringListNamesAFormerPredecessor` is the expected failure, for the evidence of a list that recurs.
