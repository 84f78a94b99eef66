# N207: parallel range deletes starve the lists of their type

**Found by** a model tester of the promise record. **State:** fixed in part.

- **How it showed:** while several clients deleted one namespace after another on different shards, a list of the type got no answer for 40 s.
- **Cause:** the hidden intervals overlapped, so every snapshot was inside one. Only deletions shorter than 500 ms were separated.
- **Fix:** a deletion waits for the first 10 s of any other in its type. After each deletion, gateways leave a gap of an eighth of its duration, up to 500 ms.
  The script's longest list then took 2.3 s (one run).
- **Cost:** deletions of one type mostly run one at a time, so the script's longest call took 9.6 s. One that is stuck on a dead shard delays the others of its type by 10 s, once.
- **Limit:** deletions that each take over 10 s still overlap. So do those of different types, for a list across types such as a backup. On a slow link a list can miss a gap, by reasoning.
  `TestKnownIssueRangeDeletionsAboveTheExclusiveDurationStarveAList` and `TestKnownIssueRangeDeletionsOfSeveralTypesStarveAList` are the expected failures.
- **Test:** `TestLongRangeDeletionsOnSeveralShardsStarveNoList` fails without the fix. Its first form also demanded an answer within 8 s, which one of 20 seeds missed by 0.3 s.
