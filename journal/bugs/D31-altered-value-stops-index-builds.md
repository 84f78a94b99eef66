# D31: a value that is altered on all replicas stops index builds

**Found by** [a model's review](../protocol-review-12.md), by reading. **State:** fixed from format 7.

- **Trigger:** faulty memory alters a write in the leader before its replication ([J8](J8-follower-acknowledges-altered-entry.md)).
- **Effect:** the backfill of its index stops, as do all later incomplete ones on the shard. Lists then scan, and stay exact.
- **Cause:** the backfill needs the value, which fails its checksum on every replica.
- **Fix:** once every member has answered that it lacks the intact value, the backfill gives the key the unknown term, which every hint passes. A list of its range thus fails, as a scan does, and never omits it.
  The step also sets `hasAlteredValue`, since a later repair would leave that term. Replicas of v0.6.0 would diverge, so the field needs format 7.
- **Cost:** each write to that index then looks up its former term.
- **Before format 7:** overwrite or delete the key that the alarm `altered_value` names.
- **Tests:** `TestBackfillPassesAValueThatIsAlteredOnAllReplicas`, `TestWritesCloseTheUnknownTermsOfRepairedValues`, and the expected failure `TestKnownIssueAlteredValueStopsABackfillInFormat6`. Real processes were not run.
