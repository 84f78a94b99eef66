# F20: a late admin attempt reverted a later command

- **Found by:** a model tester of clients.
- **How it showed:** A delayed first attempt of `settings --min-retention 1s` arrived after a later command had restored 30m. History was discarded.
- **Cause:** Attempts had no identity. The methods were idempotent, which does not make them commute with later commands.
- **Fix:** Each call that may change the cluster has a token and the catalog version before its first attempt. Every catalog command of the call gets its proposal ID from that token, so the existing receipts apply it once. In format 5 a last entry stores the reply, and the state machine then refuses every command of the token (`catalog/admin_fence.go`).
- **Notes:** Receipts alone, as the tester proposed, miss a call that proposed nothing at first, such as a `cancel` with nothing to cancel. That case remains until format 5 is active (`TestKnownIssueLateCancelTakesEffectInFormat4`). A gateway or catalog leader of an earlier release ignores the token.
- **Cost:** One more round trip and two more catalog entries per command. The receipts hold up to 8 MiB of replies.
- **Test:** `TestLateCopyDoesNotRevertALaterCommand` (formats 3 to 5), `TestLateCopyOfACallWithoutEffectChangesNothing` (controller).
