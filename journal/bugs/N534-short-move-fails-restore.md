# N534: a move that starts and finishes during the first call of a restore fails it

**Found by** a model tester of restores and imports. **State:** fixed.

- **How it showed:** 6 of 60 restores beside short moves failed with `move N is unfinished` (`short-move-fails-restore.py`). With the fix, none of 60 does.
- **Cause, fix and test:** see [restore-fails-as-its-move-finishes](restore-fails-as-its-move-finishes.md), whose first fix missed this case.
