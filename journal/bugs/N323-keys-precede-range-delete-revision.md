# N323: a put below the revision of a DeleteRange's response survives it

**Found by** a model tester of the API's clients. **State:** fixed. The atomic range delete was in no release.

- **How it showed:** without a fault, the range had keys at the revision of the response, so a watch from there missed their puts.
- **Cause:** the gateway allocated that revision after all shards had lifted their fences. A fast shard took writes long before a slow one had finished.
- **Fix:** [steps 5 and 6](../../docs/architecture.md#moves). The response has the revision at which the last shard finished. The controller keeps finished
  shards in `PendingShards` while the others delete keys, so gateways hold the range's writes until then. That is only a shortcut: the gateway counts the range
  at the revision, and fails the call unless it is empty. No log entry or stored record changes.
- **Tests:** `range_deletion_revision_test.go` of the simulation. The oracle requires an empty range at each response's revision, which failed 13 of 92 seeds without the fix.

One run of each on real processes, with a range on two shards:

| | Before | After |
|---|---|---|
| `keys-precede-range-delete-revision` | 10 of 10 wrong | 0 of 10 |
| Two deleting clients for 40 s, beside 24 writers of the range on three gateways | 535 of 967 wrong | 0 of 1,038, and no error |

## Cost

- Requests, moves and other range deletes that waited for one shard of a deletion now wait for its slowest, or 3 s for a stalled one.
- A call needs one more request to each shard, and one more count. It fails if a shard becomes unreachable just then.
- A call whose range got an early write fails although it has deleted its keys.
- Before format version 5, the call is not atomic and has no such guarantee.

## Designs

The verdicts on those that were not built come from reading.

| Design | Verdict |
|---|---|
| Answer with the commit's revision | The range has all its keys there. |
| Answer with the last shard's finish, and change nothing else | It is exact for one shard only. |
| Hold the writes until the gateway has allocated a revision | The range would depend on that gateway after the commit. |
| Keep each shard's fence until a further log entry | It also stops a gateway with a stale view. It still needs the early release and the check, and adds a state to recoveries. |
| Hold the writes while the other shards answer | A shard that answers but cannot delete would block the healthy ones. The controller therefore requires deleted keys. |
