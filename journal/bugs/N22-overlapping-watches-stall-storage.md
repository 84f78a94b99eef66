# Watches on overlapping ranges stalled the storage nodes

**Found by** a model tester of clients.

**Symptom.** With 5,000 such watches and values of 1.4 MB, puts to another shard took up to 18.5 s, and there were up to 36 elections.

**Cause.** Ranges that overlap without nesting each got a feed, and the replica encoded the value for each.

**Fix.** A new feed that would overlap four others covers its whole namespace, type or route. Those spans nest, so at most about eight feeds of a gateway contain a key.
The reproduction now has 202 puts in 40 s instead of 7 to 14, and 6 elections, against 5 in its control.

**What failed.** The first version took one row of the routing table, but a source can span several rows of a shard. It lost events, which `TestWatchesWithoutProgressAreExactUnderEvictions` found before the commit.

**Cost.** A widened feed carries events that no watch needs. The ranges of kube-apiserver are never widened.

**Test.** `TestOverlappingWatchesShareFewFeeds`.
