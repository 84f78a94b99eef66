# J18: a flood delays and refuses other users of its client

**Found by** the project's earlier runs. **State:** open. The test behind it (T2, T9) is corrected.

## A list above 10 s

- **How it showed:** on four cores beside four busy loops, `TestHeavyClientsHarmNoOther` failed 3 of 4 runs.
- **Cause:** its 13,000 callers shared one process with the ordinary client, and that process got less than one core. A trace showed 10,000 s of goroutines waiting
  to run, and several of its sockets held about 3 MB of unread responses. One round trip took up to 4.5 s, and the list needs ten to renew its window.
- **Tried:** delaying refusals of large requests and dropped responses by 1 to 2 s, so that the flood retries less often. The calls that succeed still
  saturate the process, and 1 of 3 runs failed. It was not kept. Slowing those calls by the client's PING time is untried.
- **Changed:** the callers with their own connections stand for other programs, and now run in a child process. Callers, seed, timeout and assertions are the same,
  and the floods on the ordinary client's connection stay in its process. CI no longer runs the test alone.
- **Result:** 12 of 12 runs passed beside four busy loops, with no call above 7.7 s. Of 19 earlier runs beside four or eight loops, one failed, with a compiler on the same cores.
- **Open:** a flood that saturates an API server's CPU delays its other users. `-single-process` shows it beside busy loops.

## A shared quota

Calls that agree in shard, kind, type, connection and namespace share a quota, so a flood gets the others refused. An API server tells its storage nothing
about the user. A quota for each key would separate only a flood of few keys, and was not tried. `TestKnownIssueFloodRefusesOtherUsersOfItsQuota` in
`internal/gateway/frontend` shows it.
