# N671: a resumed follower deletes a current standby

**Found by** a model developer, while designing the random test. **State:** fixed.

- **How it showed:** a follower was paused while another one advanced the standby and the backup pruned its next segment. When it resumed, it loaded the cluster again.
- **Cause:** it compared the bases with its own position, not with the catalog's.
- **Fix:** a command reads the record before it decides on a load.
- **Cost:** none.
- **Tests:** `TestResumedFollowerKeepsAStandbyThatAnotherHasAdvanced` (test/backup).
