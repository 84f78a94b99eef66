# N760: a recent watch waits for a much older replay

**Found by** [a model's review](../protocol-review-17.md), in the model of the watch tests. No release has it. **State:** fixed.

- **How it showed:** a watch that resumed 5 s back became current only together with one that had resumed 200 s back, which breaks P9.
- **Cause:** a watch joins no pass of over eight times its own lag. But after its first 2 MiB, `orderReplays` postponed its own replay for that same pass.
- **Fix:** the order of replays applies the same ratio. If the two then share too little capacity, the recent one falls within the ratio, and waits.
- **Test:** `TestRecentReplayIsNotPostponedForAMuchOlderOne` (watch).

Simulated seconds until the recent and the old watch are current. The capacity is a multiple of the span's write rate.

| Capacity | Before | Without any order | Fixed |
|---|---|---|---|
| 10 | 18, 18 | 2, 18 | 2, 18 |
| 4 | 62, 62 | 4, 63 | 4, 63 |
| 2 | 196, 196 | Neither within 300 | 44, 242 |

The last row shows the cost: the old watch loses the time in which the two compete. This was not run on real processes.
