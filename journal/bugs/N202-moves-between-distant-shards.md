# N202, N205: a move to or from distant replicas never ends

**Found by** a model tester of the promise record. **State:** fixed.

- **How it showed:** a move of idle keys to a shard whose replicas are 0.7 s apart was aborted at `confirm` each time. One from a shard that is 1.1 s away never began its fence.
- **Cause:** the confirmation's timeout followed the destination's lag, which has no commit if the keys are idle. The allowed lag stopped at 1 s, below the round trip to the source.
- **Fix:** the timeout also covers twice the duration of the destination's first step, which is a commit. The allowed lag can rise above the lowest lag seen, and rises faster for a distant source.
  The two scripts then moved their key in 4 s and 25 s (one run each).
- **Cost:** if that first step has waited for an election, a destination that fails at `confirm` stalls the moving keys for up to 6 s. A destination whose lag never falls below 3 s is fenced at up to 3.75 s.
- **Tests:** `TestIdleKeysMoveToDistantReplicas` and `TestIdleKeysMoveFromADistantShard` fail without the fix.
