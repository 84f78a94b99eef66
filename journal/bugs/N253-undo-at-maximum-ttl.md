# N253: an undo failed for a key with the maximum TTL

**Found by** [a model tester of upgrades and backups](../testers/upgrade-and-backup.md), as a lead. **State:** fixed.

- **How it showed:** `too large lease TTL`.
- **Cause:** an undo, like `restore --to-etcd`, adds 10 to 20 s.
- **Fix:** the addition ends at the store's limit.
- **Cost:** none.
- **Test:** `TestMaximumTTLIsNotExtended` (tools/transfer), which fails without the fix.
