# F55: an interrupted `recover shard --backup` could not be repeated once a key had expired

**Found by** a model tester of backup, restore and import.

**Symptom.** The repeated command failed with "an earlier command has ended the fill".

**Cause.** It wrote the expired key again, to a shard that the first run had sealed.

**Fix.** If a sealed shard refuses a key with a TTL, the gateway looks for a put of the same value in the shard's history. Skipping all writes after a seal would have
accepted another backup whose additional keys all have a TTL. If that history is compacted, the command cannot tell, and still refuses and offers `--empty`.

The tester also found by reading that a late `FinishFill` of an interrupted `--empty` could open the shard during a later `--backup`.
The command now sends that call only after a confirmed seal.

**Cost.** One read of the history per batch with an expired key, only in a repeated command.

**Tests.** `TestSealedFillCanBeRepeatedAfterExpiry`, `TestFillIsSealedBeforeItsFinishIsSent`.
