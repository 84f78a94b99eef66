# E5: a backup that stalled beyond the retention ran beside its successor

**Found by** a model tester. **State:** fixed.

- **How it showed:** both commands ran, and a restore lacked the last writes of the first, which had exited 0.
- **Cause:** the only fence was the name of the next segment, which the successor had pruned.
- **Fix:** after each segment, the writer lists the bases. Pruning frees only names below a base and never deletes the last one, so a base at or above the segment proves another writer. That also holds for a successor of v0.6.0.
- **Cost:** one listing of `base/` for each segment.
- **Rejected:** an owner object, which v0.6.0 would not write; a check that the predecessor exists, since batch deletes have no order; a listing only after a pause, which needs a clock.
- **Tests:** `TestPrunedNameDoesNotAdmitAStalledWriter`.
