# N165: a prompt `recover shard` selects the dead nodes

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** open.

- **How it shows:** a plan that is confirmed within 5 s of the loss never finishes. v0.4.0 does that too.
- **Cause:** the nodes count as live until `liveNodeTimeout`.
- **Fix:** none yet.
- **Test:** only the script.
