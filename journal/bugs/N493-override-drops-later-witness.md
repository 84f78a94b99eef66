# N493: an override drops a zone that only an earlier override has listed

**Found by** [a model tester of the fixes](../testers/override-fixes.md). **State:** obsolete: v0.6.0 [replaced the storage witnesses](../coordinator-witnesses.md), and removed the tests below.

- **How it showed:** a zone's storage node ran for 20 s during its coordinator's absence. Both returned after a second zone had failed, and the coordinator waited (`override-drops-later-witness.py`).
- **Cause:** the third domain comes only from the owner's own list, which lacked that node.
- **Not tried:** keeping the nodes of the earlier override. By reasoning, that blocks the write quorum instead if the node stays down, and the proposers cannot know which will happen.
- **Test:** `TestKnownIssueOverrideDropsAZoneThatOnlyAnEarlierOneListed` in `internal/raftgroup` is the expected failure.
