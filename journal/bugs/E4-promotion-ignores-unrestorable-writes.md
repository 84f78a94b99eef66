# E4: a promotion ignores writes during a range delete, and all deletes

**Found by** a model tester. **State:** fixed.

- **How it showed:** `--promote` opened the standby while the source took puts beside a range delete (`promote-ignores-writes-during-range-delete.py`). By a lead, it also ignored a source that got only deletes.
- **Cause:** it looked for puts only among the changes that it had stored, and took every delete for an expiry.
- **Fix:** it uses the result of the replay that a restore uses. It refuses at any change in its quiet period, and while a running backup has changes that are not restorable yet. It prints whether the log ends with a clean stop (D8).
- **Cost:** expiries refuse it too. The documented procedure, which stops the backup first, is not affected.
- **Rejected:** telling expiries from deletes. A tombstone has no cause, and a follower may have discarded the TTL of the deleted version.
- **Tests:** `TestPromotionRefusesASourceThatStillChanges` (test/backup).
