# N163: a partial backup of a revision inside a range delete fails

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** open.

- **How it shows:** it fails beside a dead or recovered shard.
- **Cause:** `findReadableRevision` also counts the omitted spans.
- **Fix:** none yet.
- **Test:** only the script.
