# N401: closing many watches of an unreachable shard stalls their gateway

**Found by** [a model tester of the clients](../testers/client-sequences.md). **State:** fixed. v0.4.0 has it too.

- **How it showed:** after 90,000 such watches were closed, puts on another shard waited for over 12 s. The slowest put of `closed-watches-stall-gateway` now takes 0.13 s (one run).
- **Cause:** `source.disconnect` searched all waiters of the feed, and without updates every source is one.
- **Fix:** a source knows its index among the waiters, as it does among the sources. That costs 8 bytes for each source.
- **Test:** `TestDisconnectMovesAtMostOneWaiter` in `internal/gateway/watch` fails without the fix.
