# D14: etcd accepts writes again if something disarms its alarm after an import

**Found by** a model's review of [the fence](../import-fence.md). **State:** open.

- **Effect:** a forgotten API server's writes then stay in etcd unnoticed. An activation that timed out can also make etcd read-only after a failed import, which the command says.
- **Why no fix exists:** the disarm is also the documented way back to etcd, and nothing of kshard watches etcd once the command has exited. etcd has no conditional alarm.
- **Test:** `TestEtcdRefusesWritesAfterAnImportAndADisarm` (test/migration) is the expected failure.
