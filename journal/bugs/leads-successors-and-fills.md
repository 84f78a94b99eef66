# leads: successors, fills and range deletes

**Found by** [a model tester](../testers/successor-fixes.md) of those, by reading. Scripts are in `test/reproductions/successor-fixes`.

## A catalog's plan dropped the range delete of a shard without a survivor (fixed)

- **How it showed:** after a committed delete of two shards' keys, `--backup` restored the 15,000 of the lost shard (`plan-drops-deletion-of-lost-shard.py`).
- **Cause:** the plan passed a deletion only to the shards in its reports.
- **Fix:** it records each committed deletion in the unfinished fills of its range. The command omits the objects that are not newer than the deletion, and says so.
- **Rejected:** a pending deletion for the successor. The surviving disk may be stale, and the backup newer, as in N291.
- **Cost:** `Recovery.Deletions` in format 5. A fill that was sealed with such objects before the plan can end only with `--empty`.
- **Limit:** a deletion that no surviving disk has as unfinished is lost, like any change after the backup.
- **Test:** `TestFillOfALostShardReceivesOnlyCommittedDeletions` and `TestFillOmitsOnlyTheObjectsThatARangeDeletionHasRemoved`, which fail without the fix. The script passes.

## Going back to disks that were kept stopped lowered the revisions (procedure corrected, cause open)

- **How it showed:** the documented procedure continued about 2^40 below the recovered cluster (`return-to-stopped-disks-lowers-revisions.py`, whose edited floor record replaces a wait of six days).
- **Cause:** the open case of [J6](J6-second-recovery-reuses-revisions.md). On another machine, such disks give the plan the same input as a first recovery, so [no formula suffices](../revision-floors.md).
- **Change:** the procedure now always passes `--min-revision`, with which the script passes. Without it, the script still fails.
- **Rejected, by reasoning:** a floor that grows from the time in the cluster ID. The cluster would stay ahead of the clock permanently, and so above later restores of its older backups.
- **Test:** the second case of `TestKnownIssueOldDataContinuesBelowALaterRestore` is the expected failure.

## Not reproduced

By reading, these can cause an outage, but no lost write or wrong answer.

- A replica with an uncommitted entry of an earlier term does not yield its space, since it may have a lost write. With three small disks, the successor may get no leader.
- `omitSmallHosts` assumes that a survivor's node reuses the space of its replica, which stays with `--backup` or before format 5. See [N229](N229-recovery-selects-small-disks.md).
- Two lost shards that were each other's only seal partner could not end a fill. That seal is [undone](J25-limits-of-format-3.md).
