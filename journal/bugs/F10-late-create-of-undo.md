# F10: a paused gateway created keys again after an undo had exited

**State:** fixed. Formats before 5 no longer run.

**Found by** a model tester of backup, restore and import.

**Symptom.** A gateway was paused during `restore --namespace`, which finished through another one. A client deleted the keys,
the gateway resumed, and 5 to 34 of them existed again.

**Cause.** A creation was conditional on a mod revision of zero, which is true again after each deletion.

**Fix.** Format 5 has the compare `CompareLastChange`, which also sees tombstones, and is false if one may have been discarded.
A creation requires that the key has not changed since the revision at which the command read it. The shard evaluates that when it applies the write.
The command exits 0 only after it has seen each key live, so the late requests of an earlier, interrupted run are void too.

Before format 5 is active, a creation without a reply fails the command, which says to restart the silent gateway. Nothing enforces that restart.

Two options were not built. A revision limit per write needs a jump of the sequencer at each exit. A request ID chosen by the command
misses the case in which another client creates the key.

**Cost.** One more lookup, past the cache, per created key. It was not measured.

**Tests.** `TestLateRequestsOfRestoreHaveNoEffect`, and `TestLastChangeCompareSeesDeletions` for discarded tombstones.
`TestLateCreationIsRefusedBeforeFormatVersion5` (tools/transfer) is the expected failure. It replays the real request against a model of the compares.
