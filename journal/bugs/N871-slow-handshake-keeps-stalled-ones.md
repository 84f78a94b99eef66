# N871: one slow handshake keeps stalled ones for minutes

**Found by** [a model's review](../protocol-review-18.md) of the fix of [N791](N791-slow-handshakes-never-finish.md). No release has it. **State:** fixed.

- **How it showed:** on simulated time, a queue of stalled handshakes took up to 275 s to drain after one slow handshake, instead of under 7.
- **Cause:** the timeout follows the recent duration of a handshake, which evictions did not lower.
- **Fix:** that estimate halves with each eviction.
- **Test:** `TestQueueOfStalledHandshakesDrainsAfterOneSlowHandshake`.
