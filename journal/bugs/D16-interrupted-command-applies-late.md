# D16: a paused gateway applies an interrupted admin command much later

**Found by** a model tester; it is what [N332](N332-interrupted-admin-command.md) left. **State:** fixed up to a bound.

- **How it showed:** `settings --min-retention 0s` was interrupted at a paused gateway. It discarded history when that gateway resumed, however late.
- **Cause:** only a later command with the same scope superseded the call.
- **Fix:** the leader also supersedes a call whose client's catalog version is over 30 s old. The refusal creates a new version, with which a running client repeats the command, as the clients of v0.5.0 and v0.6.0 already do.
  Every change of an operator has a start version, also `shard add`, `node remove`, `recover shard`, `cancel --backup` and `finish-upgrade`. Each of those is idempotent under a repetition. The program of v0.6.0 sends none with them.
  No log entry changes its effect, and a wrong clock can only cause a repetition or a later expiry.
- **Limit:** no protocol can tell an interrupted client from one that waits for its reply, so a call can apply up to 35 s after its start. A coordinator that has run for less than 30 s knows no old version.
- **Cost:** one repetition for a command that waits out an outage of over 30 s, and one catalog commit for each start version.
- **Tests:** `TestLateCallTakesEffectOnlyIfItsClientRepeatsIt`, `TestLateCallWithoutAScopeExpires`. `TestKnownIssueInterruptedCallAppliesWithinItsLifetime` is expected to fail.
