# F57: `split` silently dropped a reservation

- **Found by:** a model tester of operations.
- **How it showed:** A repeated split, or the split of a type with one reserved shard, left pins to other shards.
- **Cause:** A split inherited only from a single rule with several shards, which the first split had replaced.
- **Fix:** It inherits from all rules that cover the keys. In format 5 each part also remembers the shards of the original rule, so a repeat stays within a pin to several shards too. Any `split`, `move` or `rule` that ends a reservation warns of it.
- **Cost:** None.
- **Test:** `TestRepeatedSplitStaysOnTheShardsOfTheRule` (controller).
