# N415: before the activation, a spare that was low on space got no replica

**Found by** [a model tester](../testers/upgrade-procedures.md) of upgrades. **State:** obsolete: formats before 5 no longer run, and the tests of the open case are removed.

- **How it showed:** with 280 of 1,000 MiB free, status said `no spare node has the disk space for 13 MiB`. The dead node could not be removed, and blocked the activation (`low-spare-blocks-repair-in-format-4.py`).
- **Cause:** since [F23](F23-repair-fills-healthy-disks.md), a repair needs `Report.UsableBytes`, which only format version 5 has. Its substitute `SpareBytes` is zero on such a node.
- **Fix:** in format version 4, a node sends the negated `UsableBytes` instead of that zero. By reading, each use in v0.4.0 takes a negative value for no spare space.
- **Rejected:** assuming that the replica fits. It could make the spare nearly full, and a node of v0.4.0 does not test its free space during a copy.
- **Cost:** a second meaning for one field of format version 4.
- **Open:** a spare of an earlier release, or in format version 3, does not report the value. It needs free space or its upgrade.
- **Test:** `TestRepairAndDrainUseASpareThatIsLowOnSpaceInFormat4` (controller), which fails without the fix. `TestKnownIssueRepairOmitsASpareThatIsLowOnSpaceInFormat3` is the expected failure.
