# N704: etcd's NOSPACE alarm blocked an import, or could lift its fence

**Found by** a model tester, as leads. **State:** fixed while the import runs; see [D14](D14-disarmed-fence.md).

- **Cause:** the probe took the alarm for an outage, even with `--quiet-period 0`. And the import checked only that its CORRUPT alarm was listed, which etcd before 3.6 stops enforcing when a NOSPACE alarm changes.
- **Fix:** NOSPACE delays only a quiet period above zero, and the import names both ways out at its start. The fence is verified with the deletion of an absent key, which etcd must refuse.
- **Rejected by reasoning:** activating a NOSPACE alarm before the fence, so that no later one replaces it. A job that disarms only NOSPACE alarms would then lift every fence.
- **Cost:** one more request to etcd for each check.
- **Tests:** `TestImportWithoutAQuietPeriodCutsOverFromAFullEtcd` (test/migration), `TestFenceThatIsListedButAcceptsDeletesFailsTheImport` (tools/migration).
