# N980: a new shard that loses most of its disks before it first runs gets no leader

**Found by** [the simulation](../rare-seed-failures.md#twenty-failures-of-liveness), in seeds 202744, 203109 and 203834 on 495467d5. **State:** open, and outside the fault model.

- **How it showed:** a zone with two of a new shard's three founders was rolled back while the catalog's log held its creation. The shard never had a quorum.
- **Cause:** that is a lost majority, of a shard without keys.
- **Not built:** a removal by the controller, which would also clear the operator's rules for that shard. `kshard shard remove` deletes it.
- **Test:** `TestShardWithLostFoundersCanBeRemoved` checks that way out. `TestKnownIssueShardWithLostFoundersGetsNoLeader` is the expected failure.
