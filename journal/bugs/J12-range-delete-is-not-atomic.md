# J12: a range delete is not atomic

**Found by** the project's earlier reviews, and reproduced by a model tester. **State:** open; no fix has been tried yet.

- **How it shows:** a list beside `etcdctl del --prefix` sees a part of the keys, and a cancelled call leaves a part. Kubernetes sends no such call.
- **Cause:** the gateway deletes batches of 128 keys, each key with its own revision.
- **Why it is not a small fix:** one log entry for the range would cost unbounded memory in a replay, and would cover one shard. Refusing large or split
  ranges breaks a documented procedure.
- **Fix left to try:** fence the range on each shard as a move does, commit one revision in the catalog, and let each shard write its tombstones at that
  revision in bounded entries through the imported log before it lifts the fence.
- **Test:** "known issue: a list sees a part of it" in `TestRangeDeletion` of `test/operations`.
