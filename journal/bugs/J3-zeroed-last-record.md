# J3: a zeroed sector after a power loss passes for a torn write

Found by the project's earlier reviews, and reproduced by a model tester of the documented limits.

**How it showed.** With one of three nodes down, the others acknowledged a write and lost power. One sector of the follower's last record was zeroed.
It and the third node served the old value, and the leader's intact copy was later overwritten without an alarm.

**Cause.** The log cannot tell that sector from an unwritten one, and no witness had the record's mark yet.

**Fix.** That of [J1](J1-volume-snapshot.md). A mark rises only after the sync, so no witness has that of a torn record, and a quorum has that of every record on which
such a commit depends. With three nodes, the follower now waits for the leader, which refuses its disk. The log's inspection is unchanged, and there is no further cost.

**Tests.** `TestDiskThatLosesAnEntryRightAfterItsCommitIsRefused/zeroed_sector`. The simulation's "damaged log tail" used to keep the page cache for the damage that
a power loss hides. It now drops it in half of the cases.
