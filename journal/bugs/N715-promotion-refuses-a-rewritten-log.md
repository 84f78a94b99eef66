# N715: a standby stalls and refuses a complete backup after its last segments were lost

**Found by** a model tester, at a703c062. **State:** fixed.

- **How it showed** (`promotion-refuses-rewritten-log.py`): a backup and a standby run under load. Kill the backup, delete its last two segments, and restart it.
  It saves those changes again and later stops cleanly. A restore is exact, and `--verify-only` succeeds. The follower stays at its old revision.
  Every `LOCATION --promote` fails with `it does not continue the previous segment`, and advises to omit the location, which loses all later writes.
- **Promise:** a standby gets past a damaged segment, and `--promote` stores the remaining ones. Here only the next base ends the stall, up to 6 hours later, and none follows a stop.
- **Cause:** the writer reuses the lost sequence numbers with other boundaries. `canLoadLaterBase` demands a base above the standby's sequence number,
  although an earlier base and the intact log lead to a later state.
- **Fix:** a command also loads from a base if the log lacks the standby's last segment and has a later revision. A log that has only lost its end never replaces the standby's newer state.
- **Cost:** if the log ends at or before the number of that segment, the standby loads the whole backup.
- **Test:** `TestPromotionReadsALogWhoseLastSegmentsWereWrittenAgain` (test/backup).
