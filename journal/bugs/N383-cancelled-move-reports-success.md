# N383: the retry of a cancelled `move` exited with 0

- **Found by:** a model tester of the fixes to interrupted commands.
- **How it showed:** The catalog's leader crashed between the entries of the rule and of the reply, and the operator cancelled the move. Its retry exited with 0, although no key had moved.
- **Cause:** The handler ran again, and a receipt answered its `ReplaceRules`. It then took its goal from the current rules, and a goal without rules counts as reached.
- **Fix:** `replaceRules` takes the goal from the state that its command produces, in every format version. In format 5, the handler does not run again ([N384](N384-retried-split-applies-twice.md)).
- **Cost:** None known.
- **Test:** `TestRetryOfACancelledMoveFails` (controller). Without the fix, it fails in formats 3 to 5.
