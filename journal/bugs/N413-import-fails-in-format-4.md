# N413: in format version 4, elections failed the cut-over of an import

**Found by** [a model tester](../testers/upgrade-procedures.md) of upgrades. **State:** fixed for elections in kshard; one in etcd needs the activation.

- **How it showed:** after the API servers had stopped, the import exited with `the TTL of key ... differs from etcd's`, and its copy was lost (`elections-fail-import-in-format-4.py`).
- **Cause:** only format version 5 can correct a stored deadline, and each difference was fatal. An election of a shard makes deadlines late. One in etcd extends the leases, which makes them early.
- **Fix:** before format version 5, a late deadline stays, as after any election. An early one delays the cut-over until `kshard finish-upgrade`, and the import keeps following etcd.
- **Rejected:** accepting early deadlines, as v0.4.0 did. Keys would expire before their leases.
- **Cost:** after an election in etcd or a keep-alive, the cut-over still needs format version 5. The script with `RESTART_ETCD=1` never activates it, so its import waits.
- **Test:** `TestOnlyAnEarlyDeadlineDelaysTheCutoverInFormat4` (tools/transfer), and `TestCutoverWaitsForTheActivationIfAKeyWouldExpireEarly` (test/upgrade), which fails without the fix.
