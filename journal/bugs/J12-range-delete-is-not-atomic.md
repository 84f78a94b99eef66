# J12: a range delete is not atomic

**Found by** the project's earlier reviews, and reproduced by a model tester. **State:** open; designs were compared with the code, and none has been built yet.

- **How it shows:** a list beside `etcdctl del --prefix` sees a part of the keys, and a cancelled call leaves a part. Kubernetes sends no such call.
- **Cause:** the gateway deletes batches of 128 keys, each key with its own revision.
- **Test:** "known issue: a list sees a part of it" in `TestRangeDeletion` of `test/operations`.

## Designs

All verdicts come from reading.

| Design | Verdict |
|---|---|
| Refuse ranges of several keys | It breaks a documented procedure. |
| Continue after a cancel | Lists still see a part, and a gateway's crash still leaves one. An operator could no longer stop a mistake. |
| One log entry for the range | It covers one shard, and its memory in a replay is unbounded, as in [F4](F4-previous-values-exceed-memory.md). |
| Fence the range, and keep a revision for each key | Other shards and the sequencer go on, so a list can get a revision between two of the deletes. |
| Fence the range, and give all tombstones one revision | The fix left to try. |

That fix has four steps, and needs a new format version:

1. The catalog records the deletion, which excludes moves of the range. The controller drives it, so that it outlives its gateway.
2. Each shard commits a fence. It then holds the range's requests, and releases no later revision to the range's scans and feeds.
3. One compare-and-swap in the catalog commits a revision allocated after all fences, or aborts. A cancel can only abort.
4. Each shard writes its tombstones at that revision in bounded entries, and lifts the fence.

Its obstacles:

- `mvcc.Writer.Append` refuses a repeated revision, so the tombstones need the imported log. Feeds carry no imported changes, and need a gap there.
- A replica has one closed revision. Step 2 needs one for the range, or else it stalls the whole shard.
- A watch expires at a revision with more than 16 MiB of its events ([F40](F40-imported-range-delete-blocks-watch.md)). A large deletion would
  make its watchers relist, where today they get every event. Avoiding that needs replies that end within a revision.
- A shard that dies after step 3 must finish the deletion even through `recover shard`, whose survivor may lack the fence.
