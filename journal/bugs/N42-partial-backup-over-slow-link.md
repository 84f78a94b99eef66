# N42: a partial backup over a slow link omitted healthy shards

**Found by** a model tester of the fixes to import, backup and undo.

**Symptom.** At 4 Mbit/s, `backup --skip-unreachable` exited 0 with 64 of 128 objects.

**Cause.** It probed 8 shards at once with a full page each, and the transfer counted toward each shard's 10 s.

**Fix.** A probe reads one key. The timeout of a shard, also in the search for kube-controller-manager's Lease, counts only time in which the connection transfers no data (`admin/traffic.go`).

**Cost.** None known.

**Test.** `TestProbeOfPartialBackupTransfersNoPage`.
