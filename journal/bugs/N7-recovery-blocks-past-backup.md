# N7: after a shard recovery, no earlier state could be saved

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `backup --revision --skip-unreachable` failed as compacted.
- **Cause:** Only a timeout counted as unreachable.
- **Fix:** Keys that were recovered after the revision are missing spans. Without the flag, the error names them and the flag.
- **Cost:** None.
- **Test:** `TestBackupFromBeforeARecoveryOmitsTheRecoveredKeys` (tools/transfer).
