# N481: an import's own moves remove the restart gaps

**Found by** [a model tester](../testers/import-fixes.md) of imports. **State:** open.

- **How it showed:** an import that assigned seven spans in a restarted cluster kept no history, and said so (`import-moves-remove-restart-gaps.py`). Clients relist once.
- **Cause:** a move takes about 40 revisions, and a member removes all `RestartGaps` 128 revisions after a restart. The import reads them after its moves.
- **Not built:** removing only the gap that a member is about to enter, which changes a catalog command. The import could also keep the gaps that it read before its moves,
  but clients are still served then, so that needs a proof that no allocation can enter them. An error in either lets a watch miss objects, which is worse than this expiry.
- **Test:** `TestImportKeepsHistoryAtSkippedRevisionsAfterItsMoves` (test/migration) is expected to fail.
