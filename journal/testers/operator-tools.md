# A model tester of the operator's tools

The tester wrote none of this code. It ran the unchanged programs on 3 cores, at d7491697, and where noted at 9a66f75a or 67afc23c.
The oracle was the record of acknowledged writes and of one watch.

## Finds

| ID | Result | Trigger |
|---|---|---|
| [N641](../bugs/N641-backup-continues-across-cluster-rollback.md) | A restore and a standby mix two histories, and lack a later write | The whole cluster starts on older copies, which is outside the model |
| [N642](../bugs/N642-catalog-recovery-discards-standby.md) | An intact standby cannot be promoted | A recovery of its catalog, and a lost location |
| [N643](../bugs/N643-promote-and-follower-replace-each-other.md) | Every promotion fails | It needs a load, and `--follow` is restarted as a service |
| [N644](../bugs/N644-quota-alarm-replaces-import-fence.md) | The fenced etcd acknowledges a delete | etcd 3.4 above its quota |
| [N645](../bugs/N645-backup-keeps-replaced-certificate.md) | No segment for two minutes | The documented replacement of the CA |

## What held

| Scenario | Result |
|---|---|
| Upgrades from v0.5.0 and v0.6.0 with TLS, kube-apiserver and kube-controller-manager; two nodes went back once | Format 7 activated by itself after 617 and 616 s. Each run had 43,200 writes without an error or a gap in the watch. The old programs' backups restored in both releases, and v0.6.0's continuous backup and standby stayed exact. |
| v0.6.0 on directories of format 7; a standby's upgrade, drain and empty disk; recoveries among mixed releases | A refusal without damage; equal states |
| An undo of a namespace by `--time` from a continuous backup, with all controllers | All 22 compared objects had their names and phases 45 s later, and all but the IPAddresses were compared by UID. The node port and the cluster IP were reserved. |
| 36 partitions beside moves, range deletes and compactions, 12 of them at 67afc23c | Three standbys and 41 of 42 restores by revision equalled the record. The other differed in 2 keys, in a run that compared with the requested revision. The later runs used the printed one, which is lower inside a range delete, and had no difference. |
| 8 catalog recoveries beside a continuous backup, half with `recover shard --backup`, 4 at 67afc23c | The last state, the state before each gap and both standbys were exact. |
| 38 catalog or shard recoveries after crashes during moves and writes | The plans named every loss, except for three single absent keys in rounds that did not record open deletes. In the 20 rounds that did, all six such keys had one. Later rounds ran 9a66f75a. |
| A full location, in three runs of 14 restores, one at 67afc23c | Each state equalled the record. A failed single backup kept the previous file. |
| 22 erasures beside aborted moves, index changes, drains and kills, or after an import, a promotion, an upgrade or a recovery | No file had a replaced value. The values were not valid JSON, so the indexes may have had no label. |
| 5 erasures on disks of 700 MiB | One with 25% free succeeded. Four with nodes at 4 to 15% had not ended after 90 s; no node exited and no object changed. |
| 5 promotions with a partly stored batch, with kills and pauses, at 9a66f75a | Each had the values of the printed revision. |

The fix of N642 passed its script. With the fix of N643, three standbys crossed a pruned segment or a lossy recovery, two with a killed follower, and equalled their source.

## Leads

- An erasure of 3 MB waits for disk space with 57 MiB free, and so keeps the old log segments too.
- After a stall, the next segment holds up to 64 MiB. A location with 20 MiB free never accepted it, so the backup made no progress.
- By reading, at 67afc23c: after SIGTERM, a backup whose segments succeed but whose required base fails never exits.
- By reading: a catalog recovery forgets the continuous backups, so a stopped one raises no alert.
- Not run: N644 on etcd 3.5, an undo with kshard-apiserver or encryption, a full S3 bucket, clock steps, and the return to etcd.
