# N736: HTTP/1.1 clients that read steadily are aborted as stalled, and none finishes

**Found by** a model tester of the API tier's fixes, at 44844806. **State:** fixed, except that many slow readers finish later than on kube-apiserver. A fix of E24 introduced it.

- **Promise:** AS2, P8, and all clients that read finish.
- **Steps** (`reading-clients-are-aborted.py`): 100 HTTP/1.1 clients read the initial events of 500 ConfigMaps of 20 KB at 500 KB/s each, and start again a second after an abort.
- **Result:** none finishes in 100 s, with 321 and 310 aborts in 2 runs. At 1.5 MB/s, there are 31 aborts. With kube-apiserver 1.37, all finish in 24 s, and 10 clients finish without an abort.
- **Cause:** `clientstream.Stream.GetBlockedTime` measures one write of 32 KiB. Linux wakes a blocked writer only when much of its send buffer of up to 4 MiB has drained, which takes such a
  client over a second. With 64 waiters, `shouldAbort` then ends the watch. Its client waits again, which keeps the number of waiters at that limit.
- **Fix:** Client sockets have `TCP_NOTSENT_LOWAT`. The timeouts are 10 s, 3 s in an overload, and 30 s for a client that has resumed a blocked write.
  Slow readers get pages of 32 KiB with small reservations. All 100 then finished in 36 s, without an abort.
- **Remainder:** readers of objects above 32 KiB take turns, which bounds their memory. `TestKnownIssueSlowReadersOfLargeObjectsWaitForEachOther` is the expected failure.
- **Tests:** `TestClientThatReadsIsNotAbortedInAnOverload`, `TestSlowReadersOfSmallObjectsReadAtOnce`.
