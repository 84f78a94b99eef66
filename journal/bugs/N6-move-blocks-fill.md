# N6: in format 3, a move made `recover shard --backup` fail for good

- **Found by:** a model tester of the operator's tools.
- **How it showed:** "an earlier command has ended the fill", also after the activation.
- **Cause:** The catalog refuses a move of a filling shard only from format 4 on, and the controller planned it.
- **Fix:** The controller counts a filling shard as busy.
- **Cost:** None.
- **Test:** `TestMoveWaitsForAFillInFormat3` (controller).
