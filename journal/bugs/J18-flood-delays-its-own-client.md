# J18: a flood delays and refuses other users of its client

**Found by** the project's earlier runs. **State:** fixed for a flood of few keys, otherwise open. The test behind it (T2, T9) is corrected.

## A list above 10 s

- **How it showed:** on four cores beside four busy loops, `TestHeavyClientsHarmNoOther` failed 3 of 4 runs.
- **Cause:** its 13,000 callers shared one process with the ordinary client, and that process got less than one core. A trace showed 10,000 s of goroutines waiting
  to run, and several of its sockets held about 3 MB of unread responses. One round trip took up to 4.5 s, and the list needs ten to renew its window.
- **Tried:** delaying refusals of large requests and dropped responses by 1 to 2 s, so that the flood retries less often. The calls that succeed still
  saturate the process, and 1 of 3 runs failed. It was not kept.
- **Tried:** delaying each call of the flood by eight times its connection's PING time, up to 5 s. The prototype knew the flood by its keys, and did not charge the
  delayed calls. In three alternating pairs, the slowest list took 1.8, 3.1 and 3.3 s instead of 8.4, 6.0 and over 10. The slowest update of 100 KB
  did not gain: 5.8, 7.3 and 5.7 s against 5.7, 5.0 and 8.2. It was not kept. In a real API server each delayed call holds a seat that other users need, and
  the busiest namespace is that of the node leases.
- **Changed:** the callers with their own connections stand for other programs, and now run in a child process. Callers, seed, timeout and assertions are the same,
  and the floods on the ordinary client's connection stay in its process. CI no longer runs the test alone.
- **Result:** 12 of 12 runs passed beside four busy loops, with no call above 7.7 s. Of 19 earlier runs beside four or eight loops, one failed, with a compiler on the same cores.
- **Open:** a flood that saturates an API server's CPU delays its other users. `-single-process` shows it beside busy loops.

## A shared quota

Calls that agree in shard, kind, type, connection and namespace share a quota, so a flood gets the others refused. An API server tells its storage nothing
about the user.

- **Fix:** calls for a key that already has an unanswered one form a second quota. That separates a controller in a hot loop from its neighbors.
- **Cost:** one more hash and map entry for each call, only while the gateway has a backlog. By the shares, one namespace can now hold 80% of its pool instead of 67%.
- **Test:** `TestFloodOfFewKeysLeavesMemoryForOtherKeysOfItsNamespace` in `internal/gateway/frontend` fails without the fix.
- **Open, and not fixable in the store:** if each call of the flood has its own key, or the other user has the flood's key, nothing distinguishes that user's call. With
  bounded memory the gateway must refuse some calls, or stop reading the connection, which delays all its namespaces.
  `TestKnownIssueFloodOfDistinctKeysRefusesOtherUsersOfItsQuota` shows it.
