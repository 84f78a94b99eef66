# A restore or an import fails just as its last move finishes

**Found by** seed 1 of `TestBackupReturnsRestoredObjects`, after an unrelated fix had changed its schedule. **State:** fixed.

- **How it showed:** the first call of the ingest failed for good with `move 1 is unfinished`.
- **Cause:** the gateway made that refusal retryable only if its view still had a move when the reply arrived.
- **Fix:** a move in the state from before the command counts too. Any other conflict is reported by the repetition, at the cost of one more call.
- **Test:** that seed fails without the fix.
- **Limit, by a reviewer's reading:** the refusal stays final if another command's move starts and finishes within that one call. The restore has then stored nothing, and can be repeated.
