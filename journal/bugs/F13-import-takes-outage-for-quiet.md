# F13: an import took an outage of etcd for the quiet period

**State:** fixed by [the fence](../import-fence.md).

**Found by** a model tester of backup, restore and import.

**Symptom.** etcd was down for 20 s while an API server ran. In 3 of 8 outages the import reconnected first, and exited 0.

**Cause.** The quiet period counted from the last write, including time in which etcd could accept none.

**Fix.** The import probes each endpoint on its own connection (`etcd_monitor.go`). The probe lists the alarms: unlike a linearizable read, that passes through
etcd's log, and shows an exceeded quota. A new term, the return of a member, or 3 s without a success restart the period. A restart alone would not do, because gRPC's backoff can keep
an API server away for longer than 15 s. The period therefore also grows by the outage's length, up to 144 s.

One case remains: an API server whose only etcd member stays down while the others serve. Its silence cannot be told from a stop, and the import
must survive the failure of a member. The command names the unavailable endpoints at the cut-over.
No fix keeps the import's promises: such an API server sends nothing to a running member, so the import gets the same answers whether it runs or has stopped, and must finish in the second case (IM5).
Making etcd refuse its later writes would change the source, which an import only reads (IM1).

**Cost.** Four entries per second and endpoint in etcd's log. A cut-over directly after an outage of etcd takes up to 144 s longer.

**Tests.** `TestImportWaitsWhileEtcdRefusesWrites`, `TestOutageRestartsQuietPeriodAfterClientBackoff`, `TestReturnOfOneMemberRestartsQuietPeriod`.
`TestImportWaitsForClientsOfUnavailableMember` shows the remaining case, and is expected to fail.
