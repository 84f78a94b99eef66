# N800: the lists of a slow shard delayed those of healthy shards

**Found by** a model, by reading. No release has it. **State:** fixed for a shard whose scans take over 250 ms.

- **How it showed:** on real processes, a proxy added up to 0.8 s to the round trips of one shard, which 50 clients listed by a label. Such a list of a healthy shard took 1.2 to 2.6 s, against 0.1 s alone and with the fix (one run each).
  In the model, eight selector lists of a healthy shard took up to 4.2 s instead of 0.1 s beside a shard with scans of 0.5 s, and a list in pages waited for 45 s. The latter did not show on real processes, in two setups.
- **Cause:** the start queue ignores a list only once its shard has been silent for a second. The lists of a shard that still answers held all four turns, and its waiting pages counted as the gateway's backlog.
- **Fix:** a shard is slow for a second after each scan of over 250 ms. A list that needs no such shard does not count the turns of those that await one, and may start during a backlog of such shards alone.
  Lists of different shards are in different flows, so none waits behind another that cannot start. In the model, the eight lists took up to 0.2 s.
- **Not chosen:** four turns for each shard. In a storm on healthy shards, more lists would share the same capacity, and reach their timeout together.
- **Cost:** up to eight selector lists run at once instead of four. A relist storm was not measured again.
- **What remains:** a shard with scans of 230 ms counts as healthy. Beside its 100 lists, the eight took up to 2.2 s in the model. With half the proxy's delay, the fix gained nothing: 0.3 to 1.4 s.
  Also, beside 50 unfiltered lists of 58 MB on the slow shard, the same client's list of a healthy shard took up to 22 s, with and without the fix. The cause is unknown; the client's list memory is a guess.
- **Tests:** `TestSelectorListsOfASlowShardDelayNoneOfAnotherShard` and `TestLongListsOfASlowShardDelayNoneOfAnotherShard` (gateway). `TestKnownIssueListsOfASlightlySlowShardDelayThoseOfAnotherShard` is the expected failure.
