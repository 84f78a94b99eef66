# N433: before format version 5, an undo can get an admin command refused as too old

**Found by** [a model tester of the late fixes](../testers/late-fixes.md), by reading. **State:** obsolete: formats before 5 no longer run, and the tests of the open case are removed.

- **Cause:** that of [N54](N54-admin-call-is-too-old.md). Each read of the format version adds a receipt. The 4,097th receipt of one catalog version makes every call in progress too old.
- **Effect:** the command fails with an error, and can be repeated.
- **Why it is open:** the fix of N54 changes what a log entry does, so it needs format version 5. Fewer reads would leave more writes [without a fence](N385-undo-across-activation-is-not-fenced.md).
  No fix was built. The command cannot repeat itself as a new call, because the evicted receipt may be that of an attempt that has applied.
- **Tests:** `TestKnownIssueReadsOfAnUndoMakeAnAdminCallTooOldInFormat4` (catalog). In `check-admin-commands-beside-undo.py`, all 1,960 commands beside four undos of 50,000 keys succeeded.
  An earlier run reached its limit of 170 s on an overloaded machine. With 300,000 keys, the range delete before the undo had not succeeded after 60 s of attempts of 5 s, in both format versions. Neither was examined.
