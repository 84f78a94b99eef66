# N161: a partial backup omits a shard during a range delete

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** fixed.

- **How it shows:** it saved 10 of 110 objects, with a warning.
- **Cause:** its probe takes 10 s of waiting for the deletion as an unreachable shard.
- **Fix:** for a shard whose probe would wait for a deletion, the command asks only whether it has a leader.
- **Test:** `TestPartialBackupOmitsNoShardThatIsDeleting`, and `TestOperationsOfAPartialBackupNeedNoOtherShard` for the gateway. The script passes.
