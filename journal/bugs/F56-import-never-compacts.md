# F56: an import never compacted, and an election during it restarted TTLs

**Found by** a model tester of backup, restore and import.

**Symptom.** With 5 MB of live objects, an import filled 400 MiB in 59 s. After an election in kshard, a key expired 42 s late.

**Cause.** Shards neither discarded history nor replicated their clock during an ingest. The catalog cannot date an import's revisions, so it cannot pace the compaction.

**Fix.** The command dates the revisions itself, and tells the shards through which one their data is complete (`import_history.go`, format 5). They discard below it, and
skip any late batch up to it, which could otherwise recreate a key whose tombstone is gone. The clock is replicated during an ingest.

**Cost.** A watch from the copied revision resumes only within the retention. Disk pressure does not shorten that retention during an import, and format 4 still keeps everything.

**Tests.** `TestImportDiscardsHistoryWhileItFollows`, `TestLateBatchDoesNotRecreateDiscardedKey`, `TestClockIsReplicatedDuringIngest`.
