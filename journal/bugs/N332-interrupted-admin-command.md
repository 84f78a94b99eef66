# N332: a paused gateway applied an interrupted admin command over a later one

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `settings --min-retention 0s` was interrupted at a paused gateway. It took effect after a later command had set 2h, and history was discarded.
- **Cause:** Only its own reply fenced a call (F20), and an interrupted call has none.
- **Fix:** In format 5, each command of an admin call and its reply create a catalog version. The state machine refuses every other call that began below it (`catalog/admin_fence.go`). A client that still runs then renews its version and keeps its token, so concurrent commands all apply, each once. A gateway updates a stale view first.
- **Not built:** A fence only at the reply would let a late call apply between a later call's command and its reply. A fence at the start of a call would let two slow calls refuse each other forever.
- **Limits:** Before format 5 the bug remains (`TestKnownIssueAbandonedCallTakesEffectInFormat4`). A command of v0.4.0 has no token, so it neither fences nor is fenced.
- **Cost:** A concurrent command repeats its call after up to 100 ms, and each call publishes one more catalog version. It was not measured. `kshard settings` without flags is now a read, so that polling supersedes nothing.
- **Tests:** `TestAbandonedCallDoesNotRevertALaterCall` (controller), `TestConcurrentAdminCommandsAllTakeEffect` (test/migration).
