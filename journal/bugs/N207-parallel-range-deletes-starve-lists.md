# N207 (D45): parallel range deletes starve the lists of their type

**Found by** a model tester of the promise record. **State:** fixed, in two steps.

- **How it showed:** while several clients deleted one namespace after another on different shards, a list of the type got no answer for 40 s.
- **Cause:** the hidden intervals overlapped, so every snapshot was inside one. Only deletions shorter than 500 ms were separated.
- **First fix:** a deletion waits for the first 10 s of any other in its type. After each deletion, gateways leave a gap of an eighth of its duration, up to 500 ms.
  The script's longest list then took 2.3 s (one run).
- **Its cost:** deletions of one type mostly run one at a time, so the script's longest call took 9.6 s. One that is stuck on a dead shard delays the others of its type by 10 s, once.
- **Its limit:** deletions that each took over 10 s still overlapped. So did those of different types, for a list across types such as a backup. On a slow link a list can miss a gap, by reasoning.
- **Test:** `TestLongRangeDeletionsOnSeveralShardsStarveNoList` fails without the fix. Its first form also demanded an answer within 8 s, which one of 20 seeds missed by 0.3 s.

## The second fix

Any fixed exclusive time lets longer deletions form a chain, so the rule now follows their ends.

- **Order:** a deletion of over 2,048 keys starts only while no other is active. A smaller one may start beside a deletion that began alone, and none starts beside that one.
  A deletion is not active if a shard of it has been down for 3 s, or if the count of its keys has not fallen for 20 s. Gateways count only while a deletion waits.
- **Missed gaps:** a list no longer has to take its snapshot within the gap. The revision at which the next deletion committed is readable, and follows the list's first
  snapshot, so it has every write that the list needs. A backup does the same through `FindReadable`, and finds its revision before it reads again.
- **Result:** on real processes, two clients each deleted three namespaces of 60,000 keys, of two types on two shards, at 12 s each. One run of each build:

| | Before | After |
|---|---|---|
| A list of all types | No answer until the last deletion had ended, after 38 s | 6.1, 10.6 and 10.7 s |
| A backup | Not finished by then | 6.8 s |
| A deletion of five keys on a third shard | 0.04 s | 0.04 s |
| All six deletions | 44 s | 50 s |

- **Cost:** long deletions run one at a time in the whole cluster, unless two gateways start theirs at once, as they did twice in that run. One that is stuck although its shards answer delays the others by 20 s, once for each gateway.
- **A failure of its test:** [N894](N894-slow-deletion-prolongs-another.md).
- **Limits:** one deletion of over 20 s still fails the requests across it, as the manual says, and one of over 2 minutes fails a backup. Gateways of v0.6.0 keep their former rule.

| Option | Why not (reasoned, not measured) |
|---|---|
| Strictly one deletion at a time | A small deletion would wait for minutes behind a large one on another shard. |
| A waiting list blocks new deletions through the catalog | It needs a new command, an expiry, and the same exemption for stalled deletions. |
| Lists wait as long as the deletion progresses | They would hold an API server's concurrency for that time. |

**Tests:** `TestRangeDeletionsOfFifteenSecondsStarveNoList` and `TestRangeDeletionsOfSeveralTypesStarveNoList` were expected failures. `TestListThatMissesTheGapsBetweenRangeDeletionsSucceeds`
fails without the list's part, in one of its three seeds. `TestCurrentBackupReadsTheRevisionBetweenTwoRangeDeletions`, `TestStalledRangeDeletionBlocksNoOtherShard` and `pacer_test.go` cover the rest.
