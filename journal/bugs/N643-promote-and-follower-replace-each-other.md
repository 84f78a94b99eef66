# N643: `--promote` and a restarted `--follow` replace each other's load

**Found by** a model tester, in e848b8f2, which lets a promotion load the standby. **State:** fixed.

- **How it showed** (`promote-and-follower-replace-each-other.py`): `--follow` runs as a service that restarts it after 1 s, and loads a later base because
  its next segment was pruned. The operator runs `restore LOCATION --promote`, and repeats it as its error advises.
  All five attempts fail with `another restore, import or abort has replaced this one`, and no load finishes. Without the restarts, the first attempt succeeds.
- **Promise:** `--promote` stores the remaining segments and opens the standby, and may be repeated. The documented switch-over does not stop the follower.
- **Cause:** the promotion begins a new ingest, so the follower exits. Its next process finds an ingest without a `Standby` record, and begins another
  (`follower.runSession`, `record == nil`). Nothing records that a promotion owns the load. Each load takes at least the 5 s of the floor, so the restart always wins.
  By reading, the same happens in the load after an interrupted promotion, if the service also restarts a follower that has exited with status 0.
- **Fix:** the ID of an ingest shows that a promotion has begun it. A follower leaves such a load alone, and a promotion loads again if a follower's load began first.
- **Cost:** after an interrupted load of a promotion, `--follow` exits until the promotion is repeated. One in 65,536 interrupted loads of v0.6.0 looks the same.
- **Rejected:** an early record with the promotion's flag. It would fix the standby at the loaded state although the command may still refuse the promotion.
- **Tests:** `TestRepeatedPromotionStoresTheRemainingSegments` (test/backup). `TestInterruptedCommandsLoseNoWrite` restarts the follower during the promotion.
