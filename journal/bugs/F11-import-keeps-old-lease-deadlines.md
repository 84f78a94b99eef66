# F11: an import kept lease deadlines from before an election in etcd

**Found by** a model tester of backup, restore and import.

**Symptom.** etcd's leader was paused for 4 s. Two keys with 29 s left in etcd were deleted at the cut-over.

**Cause.** A new leader restarts every lease, and a keep-alive extends one, both without an event. The import cached each lease's end, and never revised a stored deadline.

**Fix.** The comparison at the cut-over reads back each stored deadline. The import reads every lease's TTL after it, and again at the end of the quiet
period, and corrects the keys that would expire earlier, or over 2 s later (`import_deadlines.go`). A deadline is part of a version's record key, so
format 5 has a log entry that rewrites the record. Corrections are numbered, and the shard ignores a late one. In format 4 a needed correction fails the import.
etcd reports whole seconds and a shard's clock is up to 0.5 s stale, so an extension of under 2 s can go unnoticed.

**Cost.** The command holds the keys with a lease in memory during the cut-over. Correcting 500,000 of 2M keys raised the outage from 15.4 s to 20.2 s ([F14](F14-import-mixes-histories.md)).

**Tests.** `TestImportStoresExtendedLeaseDeadline`, `TestDeadlineUpdatesApplyOnceAndInOrder`.
