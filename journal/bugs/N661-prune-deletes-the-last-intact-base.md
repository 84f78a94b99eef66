# N661: pruning could delete the last intact base

**Found by** a model's review of the code. **State:** fixed.

- **How it showed:** with a truncated last base, a prune deleted all earlier ones, and nothing could be restored.
- **Cause:** it read only the manifest of the base that it kept.
- **Fix:** it reads that base whole before it deletes another.
- **Cost:** one more download of each base, repeated at each prune while that base is damaged.
- **Tests:** `TestPruneKeepsTheLastIntactBase`.
