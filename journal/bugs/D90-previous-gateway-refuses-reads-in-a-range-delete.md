# D90: reads fail as compacted on a gateway of v0.5.0 during an upgrade

**Found by** [a model tester](../testers/lists-pacing-and-quorums.md). **State:** no fix is possible in this release. The three reads were not reproduced.

- **Likely cause:** v0.5.0 refuses a read at a revision inside a range delete as compacted. Its `docs/etcd-api.md` says so, and [J12](J12-range-delete-is-not-atomic.md) records the correction in v0.6.0.
  The tester's reads failed only until that gateway was upgraded.
- **Why it stays:** the old program gives the answer, with or without an upgraded peer. The client lists again, and no data is wrong.
  A new replica cannot help: v0.5.0 sends the same scan for a current list, which must be refused.
- **Test:** `TestKnownIssueUnpinnedReadInsideARangeDeletionIsRefused` (simulation) sends that scan from this program's gateway.
