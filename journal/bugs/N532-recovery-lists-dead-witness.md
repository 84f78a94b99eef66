# N532: after a catalog recovery, an override lists a storage node that died before it

**Found by** a model tester of restores and imports. **State:** obsolete: v0.6.0 [replaced the storage witnesses](../coordinator-witnesses.md), and removed the tests below.
v0.4.0 passes the script, so it is also a cost of the fix of [J1](J1-volume-snapshot.md).

- **How it showed:** only zones a and b started after the recovery. Zone b failed, and the coordinator of zone c started without its storage node 6. No put succeeded in 45 s (`recovery-lists-dead-witness.py`).
- **Cause:** an unknown list counts as all storage nodes, so node 6 forms a third domain, and a write quorum needs two.
- **Tried:** undoing the fix of N491. The same script then fails if node 6 starts with its coordinator, after a restart of their machines. With the fix, that variant passes.
- **No list serves both.** The two runs are equal until zone b fails, and no majority can change the list after that. If node 6 stays down, the remaining zone, a or b, must be a write quorum.
  If it returns, zone a and node 6 must be a read quorum, which would not meet the write quorum of zone b. Keeping the former lists across the recovery would thus only select the other failure.
- **Why the fix stays:** N491 needs no dead storage node, and ends only with the failed zone or `--accept-copied-disk`. This outage also ends once node 6 starts, to which the operator has just applied the plan.
- **Test:** `TestKnownIssueProposersWithoutTheListOfTheOwnerKeepADeadZone` in `internal/raftgroup` is the expected failure. It also requires that the other variant passes.
