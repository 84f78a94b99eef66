# F14: an import mixed the histories of a restored etcd

**Found by** a model tester of backup, restore and import.

**Symptom.** etcd was restored while the import followed it. The command printed "imported and verified" with 20 of 60 keys.

**Cause.** The etcd client resumed the watch by itself, the revisions looked consecutive, and nothing was compared after `ready for the cut-over`.

**Fix.** The cluster opens only after a comparison of all keys and revisions that began after etcd's last write (`import_cutover.go`).
A restored etcd can have the same revisions with other values, so each new watch stream also starts a comparison of all values, at once.

**Cost.** The outage depends on the size again. The comparison starts 3 s into the quiet period, so it adds only what exceeds 12 s.
Seconds from the last write to the exit, with 2M values of 200 bytes, 500,000 of them with a lease. One run each, on 32 cores at load averages of 115 to 160:

| | Quiet period 15 s | Quiet period 0 |
|---|---|---|
| v0.4.0 | 15.1 | Not run |
| With the comparison | 15.4 | 13.5 |
| Also correcting all 500,000 deadlines | 20.2 | 19.7 |

**Tests.** `TestImportFailsIfEtcdIsRestored`.
