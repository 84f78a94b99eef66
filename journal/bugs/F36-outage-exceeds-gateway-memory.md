# Watches of a dead shard took a gateway to twice its memory limit

**Found by** a model tester of watches.

**Symptom.** 1,000 watches of a type on two shards, one of them dead, held 1 GB of events against a budget of 30 MiB.

**Cause.** An eviction made a topic forget everything above its log. To guarantee progress, an evicted topic with an open read was exempt from the
next eviction, and a read of a dead shard is always open. One topic with many routes and large events exceeded the budget in the same way, without a fault.

**Fix.** An evicted source keeps its closed revision, its first open read and the revision of its next event. It needs that event again only once all other
sources allow the merge. Each reply thus makes progress even if it is evicted at once, and the exemption is gone. It remains for one topic at a time
that assembles a revision which several sources share, as only an import's transactions do.

The tester's lead about compressible values had a related cause: the read-ahead assumed a ratio of 2, and evicted itself. Reply limits now follow the measured ratio.
Without that, `TestReplayOfCompressibleValuesReadsEachEventAboutOnce` reads 26,732 events to deliver 3,000.

**Rejected.** A byte limit on exempt topics: those of a dead shard would fill it, and healthy ones would lose their guarantee.

**What failed.** At first the read-ahead fetched evicted events again before they fitted: 6,691 reads for 400 events. It now counts their known size.

**Cost.** Not measured on real processes.

**Tests.** `TestWatchesOfADeadShardReleaseTheirEventsAndReadThemOnce` and `TestReplayOfManyRoutesWithLargeEventsStaysWithinTheLimit`.
