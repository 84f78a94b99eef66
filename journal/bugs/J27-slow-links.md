# J27: stalls on slow and cut links

**Found by** the project's earlier reviews and runs. **State:** three parts fixed, one within its bound, one not reproduced.

| Part | Result | Test |
|---|---|---|
| Sequencer requests took no relay, so all requests stalled if every gateway reached only one coordinator | Fixed. A node whose direct links reach no majority uses its relays, and a member answers over the path of the request. A member of v0.4.0 does not. | `TestGatewaysThatReachOneCoordinatorGetRevisions` |
| A page waited for the bulk window without a deadline | Fixed. It ends with `Unavailable` at the request's timeout of 20 s. | `TestScanThatWaitsForTheBulkWindowEndsAtTheRequestTimeout` |
| 2,810 reads timed out in bursts | That was the test client's timeout of 3 s. In simulation, 6,000 reads take 3.2 s at a round trip of 150 ms, and 10.2 s at 500 ms. None fails, and both are within the bound. | `TestBurstOfReadsOverASlowLinkEndsWithinTheRecoveryTimeout` |
| A watch lagged by over 20 s behind links of 1.2 s | Reproduced and fixed; see below. | `TestSuspendedWatchOfADistantShardCatchesUp`, `TestReplayKeepsItsReadAheadAcrossAMove`, `TestFeedOfADistantShardOutlastsADelayOfTwoRoundTrips` |
| Write replies waited behind a feed | Not reproduced on real processes. With about 2 MB/s of events and the leader's link to the gateway at 4 or 1 Mbit/s, none of 6,204 and 6,483 puts took 10 s. Nor did any with the rule of 0883eae disabled, so only its unit test shows an effect. | `TestBusyFeedLeavesACongestedConnection`, and the reproduction `feed-delays-write-replies.py` |

The tests of the fixed parts fail without their fixes. Relaying the sequencer for every cut link was rejected: a healed link stays relayed for up to 30 minutes,
and one coordinator's failure would then silence two.

## The lag of a watch grew without bound

- **How it showed:** in `watch-lag-grows-on-distant-links.py`, the gateway is 1.2 s from the storage nodes, 1,000 clients write, and their keys move every few seconds.
  The lag rose steadily to 76 s in a run of 80 s, and the last events had not arrived 68 s after it.
- **Cause:** each move leaves a gap. Eight history reads per round trip were slower than the writes. A suspended topic also had to come within 0.5 s of the present, which is less than one read,
  and a feed timed out after 1.5 s whatever the distance.
- **Fix:** all three follow the round trip to the shard's nearest replica. Together, they ended the steady growth, but the lag still peaked at 33 and 39 s, where the bound is 34 s.
  A new source now also inherits the read size of those that it replaces. The lag then peaked at 13, 21 and 24 s in three runs of 100 s, and ended at 1, 7 and 0 s.
- **No effect:** a longer `stalledTopicTimeout` for distant shards. Its peaks were 19, 43 and 46 s.
- **Cost:** a replay from a distant shard holds up to four times as much read-ahead, within the same memory limit.
