# N831: resumed watches of a type with many parts stall on a small gateway

**Found by** [a model tester](../testers/shared-replays-and-hinted-lists.md). **State:** open. It was not compared with v0.6.0.

- **How it showed:** bursts of watches resumed while pods were split into 30 to 39 parts again and again, on three saturated cores. Nodes had 256 MiB, so 10 MiB for events, and 3% of the values had up to 60 KB.
  With the fixes of D48 and N763, the longest delay of an event was 60 and 35 s in two runs. No event was wrong.
- **Cause,** from a dump of the topics in the second run. The limit for replays was never reached, and the share of each cause is unmeasured.
  1. A pass reads ahead on every part without counting its open replies: up to 239 were open. Their events overflow the buffer, and are evicted and read again. Up to 36 of 42 sources were evicted, and one pass read 153 MiB for 40,000 revisions.
  2. About 40 indexed replays ran at once, each over all parts. Those above 2 MiB then wait in the order of long replays, and cannot join the shared pass. Three read nothing for 19 s, and another made the pass wait.
  3. Each move replaces some sources, and discards their events.
- **Tried:** a pass counts its open reads at the mean size of its replies before it reads ahead. The model has 3,000 events of 60 KB in 64 namespaces.

  | Free share of the buffer that read-ahead leaves | Events read | Other result |
  |---|---|---|
  | A sixth, without the change | 14,210 | |
  | A quarter | 5,470 | A close variant failed `TestRecentReplayIsNotPostponedForAMuchOlderOne`. Not run on real processes. |
  | A sixth | 12,880 | The longest delay on real processes was still 60 s. |

  Neither was kept.
- **Not tried:** ending an indexed replay once it is postponed, so that its watch joins the pass; one read for all parts of a shard.
- **Test:** `TestKnownIssueLargeEventsOfManyPartsAreReadRepeatedly` (watch) shows the first cause, and is expected to fail.

## Seed 2018034

On 1f705723, a watch from revision 7866 stalls for 10 s, on a gateway with a round trip of 0.8 s and the simulation's buffer of 2 KiB. No answer is wrong.
Meanwhile the gateway reads that part's history only for an older position, from revision 7191 to 7411, and reads several intervals repeatedly.
That resembles the first two causes, without a split. The topics were not dumped, so it is not confirmed.
