# N414: a restore continues below a recent one that v0.4.0 ran

**Found by** [a model tester](../testers/upgrade-procedures.md) of upgrades. **State:** fixed by [the clock rule](../revision-floors.md), which also replaced the tests below.

- **How it showed:** v0.4.0 restored a backup, that cluster was upgraded, and this release restored the file again at once. Its revisions were about 508 million lower, and a watch stayed silent (`restore-after-old-restore-lowers-revisions.py`).
- **Cause:** that of [F17](F17-second-restore-reuses-revisions.md). Before format version 5, each start of a coordinator skips 2^28 revisions, or 134 s of the clock's term, and v0.4.0 writes no [record of its floor](../revision-floors.md).
  By reading, a catalog recovery has the same fault. An import keeps etcd's revisions and computes no floor.
- **What failed:** a margin of 256 such steps in the clock's term. The floor of v0.4.0 has none, so its restore of the same backup would continue lower for the next 9.5 hours. That is the documented way back to v0.4.0.
  A margin only for old backups is no better, since those are the ones that both releases restore.
- **Why no formula suffices:** the command has the same input whether a restore of v0.4.0 has preceded it or will follow it. A margin that covers one order for some minutes breaks the other for as long.
- **Workaround:** `--min-revision`.
- **Test:** `TestKnownIssueRestoreContinuesBelowARecentOneOfThePreviousRelease` (base/cluster) is the expected failure. Its first check fails with the margin.
