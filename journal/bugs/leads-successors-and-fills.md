# leads: successors, fills and range deletes

**Found by** [a model tester](../testers/successor-fixes.md) of those, by reading. Scripts are in `test/reproductions/successor-fixes`.

## A catalog's plan dropped the range delete of a shard without a survivor (now reported)

- **How it showed:** after a committed delete of two shards' keys, `--backup` restored the 15,000 of the lost shard (`plan-drops-deletion-of-lost-shard.py`).
- **Cause:** the plan passed a deletion only to the shards in its reports.
- **Change:** the plan names the range as `MAY BE LOST`. The deletion is lost like any change after the backup.
- **Undone:** a fill that omitted the objects that were not newer than the deletion. It caused [N341](N341-fill-omits-restored-objects.md) and [N344](N344-deletion-blocks-sealed-fill.md).
- **Rejected:** a pending deletion for the successor. The surviving disk may be stale, and the backup newer, as in N291.
- **Test:** `TestPlanNamesTheCommittedDeletionThatAFillMayRevert`. The script requires the plan's line and all objects of the backup.

## Going back to disks that were kept stopped lowered the revisions (procedure corrected, cause open)

- **How it showed:** the documented procedure continued about 2^40 below the recovered cluster (`return-to-stopped-disks-lowers-revisions.py`, whose edited floor record replaces a wait of six days).
- **Cause:** the open case of [J6](J6-second-recovery-reuses-revisions.md). On another machine, such disks give the plan the same input as a first recovery, so [no formula suffices](../revision-floors.md).
- **Change:** the procedure now always passes `--min-revision`, with which the script passes. Without it, the script still fails.
- **Rejected, by reasoning:** a floor that grows from the time in the cluster ID. The cluster would stay ahead of the clock permanently, and so above later restores of its older backups.
- **Test:** the second case of `TestKnownIssueOldDataContinuesBelowALaterRestore` is the expected failure.

## A fill through a gateway of v0.3.0 could not end (fixed)

- **How it showed:** a lead of [a later tester](../testers/replica-fixes.md). In format 3, `--backup` replaced the shard and failed with `unknown operation`, as did `--empty` (`old-gateway-blocks-fill.py`).
- **Cause:** that gateway has neither `ReadFilled` nor `SealFill`, and the check before the replacement covered only coordinators.
- **Fix:** `--backup` replaces no shard while a live gateway does not accept format 4, and names that gateway.
- **Cost:** the check also refuses a gateway with `--max-format-version 3`, beside which the fill could not finish either.
- **Limit:** after a gateway's later return to v0.3.0, the fill ends only through an upgraded gateway.
- **Test:** `TestFillInFormatVersion3NeedsUpgradedGateways`, which fails without the fix. The script and its control pass.

## Not reproduced

By reading, these can cause an outage, but no lost write or wrong answer.

- A replica with an uncommitted entry of an earlier term does not yield its space, since it may have a lost write. With three small disks, the successor may get no leader. That is now [reproduced](D89-successor-of-three-different-logs.md).
- `omitSmallHosts` assumes that a survivor's node reuses the space of its replica, which stays with `--backup` or before format 5. See [N229](N229-recovery-selects-small-disks.md).
- Two lost shards that were each other's only seal partner could not end a fill. That seal is [undone](J25-limits-of-format-3.md).
