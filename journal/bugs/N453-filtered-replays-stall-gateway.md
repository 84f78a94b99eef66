# N453: resumed watches whose filter discards large events stall a gateway

**Found by** [a model tester of the fixes](../testers/feed-fixes.md). **State:** fixed. It is another case of [N403](N403-filtered-watches-stall-gateway.md).

- **How it showed:** 3,000 `NOPUT` watches replayed puts of 1 MB, and another client waited for up to 4.5 s. The slowest put of `filtered-replays-stall-gateway` now takes 0.02 s (one run).
- **Cause:** each paced watcher decoded the log's last value at least every 20 ms, to learn whether it is protobuf.
- **Fix:** the topic keeps the result for its last event. Further decodings need new events, whose rate is bounded.
- **Test:** `TestPacedWatchersDecodeTheLastEventOnce` in `internal/gateway/watch` fails without the fix.
