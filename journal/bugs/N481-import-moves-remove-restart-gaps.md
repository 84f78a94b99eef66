# N481: an import's own moves remove the restart gaps

**Found by** [a model tester](../testers/import-fixes.md) of imports. **State:** open.

- **How it showed:** an import that assigned seven spans in a restarted cluster kept no history, and said so (`import-moves-remove-restart-gaps.py`). Clients relist once.
- **Cause:** a move takes about 40 revisions, and a member removes all `RestartGaps` 128 revisions after a restart. The import reads them after its moves.
- **Failed attempt:** the import keeps the gaps that it read before its moves, if they end at or below the revision of that time (`experiments/earlier-restart-gaps.patch`).
  The script and its control passed once each, but the premise is false. In the sequencer's test cluster, a read had one answer from before two restarts, and got its second from a member that had missed them.
  It completed at revision 160, inside a removed gap from 100 to 2^28, after another read had completed above that gap. A watch from such a revision could miss objects, which is worse than this expiry.
- **Not built:** removing only the gap that a member is about to enter. The members would still enforce the other gaps, so this is the fix to try next. It changes a catalog command and when members send it.
- **Test:** `TestImportKeepsHistoryAtSkippedRevisionsAfterItsMoves` (test/migration) is expected to fail.
