# N162: a catalog recovery leaves half of a committed range delete

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** open.

- **How it shows:** a shard whose survivor lacked the fence kept its keys.
- **Cause:** `decideDeletions` ignores the surviving catalog's pending shards.
- **Fix:** none yet.
- **Test:** only the script.
