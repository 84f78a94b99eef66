# N662: a prune during a restore failed it as damage

**Found by** a model's review of the code. **State:** fixed.

- **How it showed:** in a unit test, the base was pruned after the restore had selected it. The error named damage, although the last state was intact.
- **Cause:** the bases were listed once.
- **Fix:** a restore whose base is gone, together with all earlier ones, starts again, at most five times. `--verify-only` skips such a base.
- **Cost:** none.
- **Tests:** `TestReadersOutlastAPruneOfTheirBase`.
