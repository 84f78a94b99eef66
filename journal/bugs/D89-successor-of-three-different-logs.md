# D89: the successor of three different logs needs space for a copy

**Found by** [a model, by reading](leads-successors-and-fills.md#not-reproduced), and reproduced in simulated time. **State:** open.

- **How it showed:** a former leader had an uncommitted entry, and its successor had one more entry than the third replica. `recover catalog` replaced that shard, and no disk had space for a second copy of it.
  The new shard had no leader until the disks were enlarged, and then served without an operator's command.
- **Cause:** a replaced replica yields its space only if it is a prefix of the source, and a majority of the other nodes has its entries. The former leader is no prefix, so neither replica yields.
- **Rejected by reasoning:** the former leader's entry may be a lost write, as in [D21](D21-false-alarm-of-a-former-leader.md). If the third replica yielded, acknowledged writes would depend on one disk during the copy.
- **Way out:** free space for one copy on either of the two nodes.
- **Test:** `TestKnownIssueSuccessorOfThreeDifferentLogsNeedsSpaceForACopy` is the expected failure.
