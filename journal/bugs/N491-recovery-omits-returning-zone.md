# N491: after a catalog recovery, an override omits a zone that starts late

**Found by** [a model tester of the fixes](../testers/override-fixes.md). **State:** fixed. It was a regression of the fix of [N451](N451-earlier-restart-keeps-dead-zone.md).

- **How it showed:** the zone's coordinator waited for `--accept-copied-disk` after a second zone had failed (`recovery-omits-returning-zone.py`).
- **Cause:** coordinators with empty disks knew no list of the owner, and took that for a list without nodes.
- **Fix:** an unknown list counts as all storage nodes. By reasoning, that can include one that failed earlier, but only while no running coordinator knows the list.
- **Test:** `TestProposersWithoutTheListOfTheOwnerKeepItsZone` in `internal/raftgroup` fails without the fix.
