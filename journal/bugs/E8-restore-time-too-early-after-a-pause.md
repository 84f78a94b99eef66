# E8: `--time` gave a state 38 s early after a pause

**Found by** a model tester. **State:** fixed, except for states up to 3 s early during faults.

- **How it showed:** the backup or its gateway paused for 40 s. A restore to a time near the end exited 0 with the state from before the pause.
- **Cause:** only a restart asked the catalog for the missing time marks, and a restore accepted a mark of any age.
- **Fix:** any distance of over 2 s between marks is filled with the catalog's samples, at their own times. A restore refuses if the last mark is over 3 s before `--time` and changes follow it. The script's states are now 0.0 and 0.1 s early.
- **Cost:** the catalog thins old samples, so a time deep inside a long outage is refused, with the revision to pass instead.
- **Rejected:** marks at the requested times, as before. They hide that the catalog has only sparse samples after a change of its leader.
- **Remainder:** a model tester saw states 1.2 to 2.9 s early in 17 of 230 restores under faults. The enforced bound is 3 s, and the docs, which said 1 s, now say so.
  A revision has no time of its own, so a period in which neither the backup nor the catalog's leader could read one cannot be dated afterwards. A later mark would include writes from after `--time`, such as the mistake to undo.
  A refusal at 1 s would only name the same revision. Asking the catalog from 1.25 s on was not built: each such pass can hold the sampler for 10 s while the catalog has no leader.
- **Tests:** `TestTimesDuringAPauseAreDated`, `TestTimeThatTheLogDoesNotDateIsRefused`. `TestKnownIssueTimeBetweenDistantMarksSelectsAnEarlyState` (archive) is expected to fail.
