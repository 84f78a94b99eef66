# N384: the retry of `split --parts` reverted a later `move`

- **Found by:** a model tester of the fixes to interrupted commands.
- **How it showed:** The catalog's leader crashed between the entries of the rules and of the reply. The retry split the prefix at another key, over the rule of a later move.
- **Cause:** Only the reply's entry kept a handler from running again. The second run built another command, which matched no receipt.
- **The same mistake elsewhere:** A retried `cancel` cleared a later rule, `shard add` added a second shard after the first was removed, and `rule clear` reported that there was no rule.
  By reading, `settings`, `balancer`, `shard remove`, `node drain` and `node remove` repeat an identical command, and `recover shard` finds its successor first. They are unchanged.
- **Fix:** In format 5, one log entry applies the commands and stores the reply (`ExecuteWithReply` in `catalog/admin_reply.go`).
  `cancel` now aborts its moves before that entry, since an abort can lose to a commit. After a crash in between, the moves restart until the retry arrives.
- **Not built:** With one receipt for each span, the split would apply once, but its retry would wait for rules that never existed.
- **Limits:** Before format 5 the bug remains, since replicas of v0.4.0 store no reply (`TestKnownIssueRetryOfASplitAppliesTwiceInFormat4`). A retried `shard remove` can omit its warning about cleared rules.
- **Cost:** `finishAdminCall` of the unreleased format 5 has a new field. The reply is in the log twice, since `runFencedCall` still proposes it.
- **Tests:** `controller/admin_rerun_test.go` has one for each of the four commands. Each fails without the fix.
