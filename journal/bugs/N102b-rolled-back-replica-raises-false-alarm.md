# N102b: a rolled-back replica raises a false alarm after a lossless recovery

**Found by** [a model tester of the second fixes to recovery and disks](../testers/recovery-fixes.md), as find 6. **State:** fixed.

- **How it showed:** a catalog recovery used a volume snapshot beside two intact replicas. Status reported `unknown_entries`, although nothing was lost.
- **Cause:** the fix of N51 accepted every rolled-back disk. By reading, the comparison with the successor took its log of an earlier term for a fork.
- **Fix:** the plan accepts only the rolled-back disks that it needs; see [N102](N102-needless-successor.md).
- **Cost:** none.
- **Test:** `TestIntactMajorityContinuesWithoutARolledBackDisk` in `internal/tools/recovery`.
