# N820: a late reply to an export aborts a move after its fence

**Found by** a model developer, in seed 3 of `TestContinuousRangeDeletionsStarveNoListOrMove`, after an unrelated change of timing. **State:** fixed.

- **How it showed:** with 3% of the messages delayed by up to 1 s, two moves in a row were aborted at the step `confirm`. Each had held its keys' requests for 0.5 to 1 s.
- **Cause:** at the end of its scan, the destination has up to seven continuations open. It reported that it had caught up, but requested the last changes only after all of them
  had been answered, or after 2 s. The controller waits 0.5 s after the fence.
- **Fix:** the destination ignores the open continuations once a chunk has completed the span.
- **Test:** `TestCopyThatHasCaughtUpAwaitsNoContinuation`. It was not shown on real processes, where it needs a delay of one message beyond later ones, or a lost connection.
