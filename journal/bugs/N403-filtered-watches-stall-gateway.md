# N403: watches whose filter discards the events stall a gateway

**Found by** [a model tester of the clients](../testers/client-sequences.md). **State:** fixed. v0.4.0 has it too.

- **How it showed:** 90,000 `NOPUT` watches of a busy type stalled their gateway for up to 11 s. The slowest put of `filtered-watches-stall-gateway` now takes 0.19 s (one run).
- **Cause:** each watcher examined each event. Flow control bounds that work for a watcher that sends events, but not for one that discards them.
- **Fix:** a topic's log also lists its puts and its deletes, so a filter takes two binary searches. That costs one pointer for each buffered event.
  A merge still visits each watcher once, however many events it has.
- **Test:** `TestFilterDoesNotVisitDiscardedEvents` in `internal/gateway/watch` fails without the fix.
