# N715: a standby stalls and refuses a complete backup after its last segments were lost

**Found by** a model tester, at a703c062. **State:** open.

- **How it showed** (`promotion-refuses-rewritten-log.py`): a backup and a standby run under load. Kill the backup, delete its last two segments, and restart it.
  It saves those changes again and later stops cleanly. A restore is exact, and `--verify-only` succeeds. The follower stays at its old revision.
  Every `LOCATION --promote` fails with `it does not continue the previous segment`, and advises to omit the location, which loses all later writes.
- **Promise:** a standby gets past a damaged segment, and `--promote` stores the remaining ones. Here only the next base ends the stall, up to 6 hours later, and none follows a stop.
- **Cause:** the writer reuses the lost sequence numbers with other boundaries. `canLoadLaterBase` demands a base above the standby's sequence number,
  although an earlier base and the intact log lead to a later state.
