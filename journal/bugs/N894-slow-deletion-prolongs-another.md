# N894: a slow range delete of few keys prolongs another, and starves a list

**Found by** seeds 3 and 31 of `TestRangeDeletionsOfFifteenSecondsStarveNoList`, the test of [N207](N207-parallel-range-deletes-starve-lists.md), after unrelated changes. **State:** partly fixed.

- **How it showed:** two deletions of one key and 15 s each started at once, and ended over 0.5 s apart. The next one started beside the later one, and a list across them failed after 20 s.
- **Cause:** a deletion of at most 2,048 keys counts as short, whatever its duration.
- **Fix:** none starts beside a deletion that has outlasted another of 5 s or more.
- **Remainder:** the first slow deletion of few keys can still prolong another beyond 20 s.
- **Why that stays:** its duration is unknown at its start. Strictly serial deletions would make one of five keys wait for minutes.
- **Tests:** `TestKnownIssueSlowDeletionOfFewKeysProlongsAnother` is the expected failure. The fixed part has N207's test, of which 28 of 30 seeds then passed. Seeds 23 and 59 timed out in its first move, through [a mistake of the test](../leads-of-the-coordinators.md#seeds).
