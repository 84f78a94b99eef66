# N162: a catalog recovery leaves half of a committed range delete

**Found by** [a model tester of range deletes](../testers/range-deletes.md), whose report names the script. **State:** fixed.

- **How it shows:** a shard whose survivor lacked the fence kept its keys.
- **Cause:** `decideDeletions` ignores the surviving catalog's pending shards.
- **Fix:** a committed deletion includes the catalog's pending shards, and each owner of its keys whose state is provably older than the commit. That also covers a lost catalog.
  A shard can then have several deletions, which the controller finishes in order.
- **Rejected:** every owner without the deletion's ID. A successor of a later recovery has none, and a stale catalog would delete its new keys.
- **Limit:** if no surviving disk has the deletion as unfinished, its span is unknown. A stale survivor then keeps its keys, as for any change that the plan lists as `MAY BE LOST`.
- **Test:** `TestCommittedDeletionReachesShardsWithoutItsFence`, and `TestRangeDeletionWithoutAFenceIsDecidedByACatalogRecovery` of the simulation. The script passes.
