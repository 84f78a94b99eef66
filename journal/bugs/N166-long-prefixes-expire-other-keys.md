# N166: 40 range deletes with long prefixes expire reads of other keys

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** open.

- **How it shows:** past lists of another type failed as compacted.
- **Cause:** hidden intervals are merged above 256 KiB of bounds.
- **Fix:** none yet.
- **Test:** only the script.
