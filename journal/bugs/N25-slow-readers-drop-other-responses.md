# N25: slow readers get the responses of others dropped

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** beside 24 slow readers of 1 MB objects, 36 of 136 calls of a client with one call at a time got `the response was dropped`.
- **Cause:** each connection may hold half of what the others leave, and that remainder fell below one response.
- **Fix:** a connection that holds few responses may exceed its share, and one that holds none may exceed it further. A connection that has had
  large responses queued for 2 s gets no such reserve for a minute, so that slow readers do not fill it. Now 0 of 141 calls fail.
- **Cost:** responses of one kind may hold three quarters of the free message memory, instead of half.
- **Remainder (D67), fixed:** connections that all stalled within the same 2 s exhausted the reserve. A large response that may use the reserve now evicts as many bytes from the connection of its worker that has transferred nothing for longest.
  Beside three waves of 60 such connections, 106 of 403 calls failed before, and 0 of 389 do (one run each). `TestReadersThatStallTogetherLeaveMemoryForAnotherConnection` shows it.
  That connection may only be slow. An order by size was worse ([N870](N870-eviction-prefers-a-large-reader.md)). Responses of up to 32 KiB evict none.
  Partly sent responses to writes and proxies are exempt ([N891](N891-evicted-response-fails-as-internal.md)).
- **Several workers, fixed:** with three workers, 57 to 115 of about 440 calls still failed, because the stalled connections of other workers filled the reserve.
  A worker may now exceed the reserve until it holds enough for an eviction, by responses of up to a quarter of the free message memory.
  No call failed in four runs, and the gateway of 256 MiB peaked at 165 MiB. `TestStalledReadersOfAnotherWorkerLeaveMemoryForAConnection` shows it.
- **Test:** `TestSlowReadersLeaveMemoryForTheResponsesOfOthers` in `internal/gateway/grpcserver`.
