# E19: a single backup to a new key needs `s3:ListBucket`

**Found by** a model tester. **State:** fixed.

- **How it showed:** the backup failed with 403 (`backup-needs-list-permission.py`).
- **Cause:** it reads the object that it would replace. Without that permission, S3 denies the read of an absent key.
- **Fix:** after a denied read, the upload completes with `If-None-Match`, so it creates the object but replaces none.
- **Cost:** credentials that cannot read need a new key for each backup.
- **Rejected:** taking 403 for an absent key. That would let a backup replace one of another cluster.
- **Tests:** `TestCredentialsThatCannotReadCreateABackupButReplaceNone` (tools/backup).
