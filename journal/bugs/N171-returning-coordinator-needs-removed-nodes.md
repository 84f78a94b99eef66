# N171: a returning coordinator waits for removed storage nodes

**Found by** [a model tester of the storage witnesses](../testers/storage-witnesses.md), whose report names the script. **State:** open.

- **How it shows:** beside a dead coordinator, no put succeeded in 80 s. v0.4.0 stalls for 2 s.
- **Cause:** its disk check needs a quorum of the storage witnesses that its disk lists.
- **Fix:** none yet.
- **Test:** only the script.
