# A restore or an import fails just as its last move finishes

**Found by** seed 1 of `TestBackupReturnsRestoredObjects`, after an unrelated fix had changed its schedule. **State:** fixed.

- **How it showed:** the first call of the ingest failed for good with `move 1 is unfinished`.
- **Cause:** the gateway made that refusal retryable only if its view still had a move when the reply arrived.
- **First fix:** a move in the state from before the command counted too. That missed a move that started after that state and finished before the reply.
- **Fix:** the gateway applies the refused command to its view, which is at least as new as the refusal. The refusal is retryable if the command succeeds there, or the view has a move.
  That also covers a range delete or a recovery that has just finished, at the cost of one more call.
- **Rejected:** a distinct catalog error. Receipts store the error's kind, and coordinators of v0.4.0 would not return it.
- **Test:** `TestIngestMayBeRetriedAfterAMoveThatStartsAndFinishesDuringItsBegin` (controller) fails with the first fix alone.
