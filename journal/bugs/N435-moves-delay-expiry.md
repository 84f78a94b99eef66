# N435: the documents did not say that a move delays expiry

**Found by** [a model tester of recorded histories](../testers/history-record.md), as a lead. **State:** open. No promise is broken, and docs/failures.md states the delay.

- **How it showed:** 104 moves delayed a key's expiry by 1.74 s. Beside 95 moves of another type, the delay was 0.10 s (`check-expiry-beside-moves.py`, one run each). The tester measured up to 50 ms for each move.
- **Cause:** shards share no clock, so a move carries the remaining TTL. That does not run between a chunk's export and its import.
- **Why the code stays:** the promise is that no key expires early, and an overestimate of that time would break it.
  The destination can measure only the round trip of an export, which is such an overestimate. A lower bound needs a further exchange of clocks, and a log entry that rewrites the copied deadlines.
- **Test:** `TestKnownIssueMovesDelayExpiry` (controller) is the expected failure. With 100 ms added to each export, 15 moves delay an expiry by 3.3 s, against 0.09 s without moves.
