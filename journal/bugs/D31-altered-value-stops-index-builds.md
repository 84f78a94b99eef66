# D31: a value that is altered on all replicas stops index builds

**Found by** [a model's review](../protocol-review-12.md), by reading. **State:** open.

- **Trigger:** faulty memory alters a write in the leader before its replication ([J8](J8-follower-acknowledges-altered-entry.md)).
- **Effect:** the backfill of its index stops, as do all later incomplete ones on the shard. Lists then scan, and stay exact.
- **Cause:** the backfill needs the value, which fails its checksum on every replica.
- **Workaround:** overwrite or delete the key that the alarm `altered_value` names.
