# N331: a paused gateway applied an interrupted undo over a later one

**State:** fixed. Formats before 5 no longer run, and [a recovery no longer loses the fence](../unverified-results.md).

- **Found by:** a model tester of the operator's tools.
- **How it showed:** An undo of a wrong file was interrupted at a paused gateway. The undo of the right file exited 0. When the gateway resumed, up to 19 of 20 keys got the wrong values.
- **Cause:** Only a change of its key invalidated a write (F10), and an undo does not write a key that is identical or kept.
- **Fix:** In format 5 a shard stores `UndoFloor`, and refuses an undo's write whose read is below it. For each key that it does not write, an undo raises the owner's floor with a `CompareLastChange` without a mutation (`transfer/undo_fence.go`). The destination of a move raises its floor at the activation. A concurrent undo whose write is refused reads the key again.
- **Not built:** Rewriting unchanged keys would send events and restart TTLs. One fence per route of the command's routing table misses a shard if part of the route moves meanwhile.
- **Other commands, by reading only:** The ingest ID fences restore, import and `--abort`, and the seal fences a fill. A late `MoveSpan` of a restore can still move a span where the rules allow it, which changes no key.
- **Limits:** Before format 5 the bug remains (`TestKnownIssueUndoSendsNoFenceInFormat4`). A recovery that loses a shard's last entries can lose its floor with them.
- **Cost:** One small log entry per key that is not written, and three for the allocation bitmaps. It was not measured.
- **Tests:** `TestLateWriteOfFailedUndoDoesNotOverwriteALaterUndo` (test/migration), `TestUndoFenceRefusesWritesOfEarlierReads`, `TestUndoFenceSurvivesAMove` (replica).
