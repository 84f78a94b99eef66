# N202: a move to distant replicas never ends

**Found by** [a model tester of the promise record](../testers/core-record.md). **State:** fixed.

- **How it showed:** a move of idle keys to a shard whose replicas are 0.7 s apart was aborted at `confirm` each time.
- **Cause:** the confirmation's timeout followed the destination's lag, which has no commit if the keys are idle.
- **Fix:** the timeout also covers twice the duration of the destination's first step, which is a commit. The script then moved its key in 4 s (one run).
- **Cost:** if that first step has waited for an election, a destination that fails at `confirm` stalls the moving keys for up to 6 s.
- **Test:** `TestIdleKeysMoveToDistantReplicas` fails without the fix.
