# N164: a repeated range delete hangs on a shard without a majority

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** open.

- **How it shows:** the call gets no answer until its client's deadline.
- **Cause:** the aborted deletion stays pending, and `DeleteRange` waits for it without a timeout.
- **Fix:** none yet.
- **Test:** only the script.
