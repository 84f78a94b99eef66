# Restore and import

A model tester ran the operator's tools at f1a2bdc7, and the fixes 3fecbb2e, 085641a0, 7814010f, 65673ec5 and 6fbc75d6.
The scripts are in `test/reproductions/restore-and-import`. The causes come from reading. No run lost an acknowledged write.

## N536 (wrong answer): a return to etcd with a backup from before a catalog recovery lowers the revisions

- **Promise:** IM6: a revision that is too low is refused, and old watches expire.
- **Trigger:** one user takes a backup, recovers the catalog, and follows steps 2 to 4 of "Returning to etcd" with that backup instead of a new one.
  `docs/migration.md` warns only of a restore since the backup, and the README only of another user or machine.
- **Result:** the load succeeds. etcd continues at 1.1 × 10^12, after clients saw 6.5 × 10^13. A resumed watch neither expires nor gets the write in etcd.
- **Cause:** `LoadFile` computes `N` from the manifest's ceiling alone. It uses neither the clock nor `revision-floors`, which has the recovery.
- **Script:** `export-after-recovery-lowers-revisions.py`, 3 of 3 runs. Without the recovery, the watch expires.

## N532 (outage): after a catalog recovery, an override lists a storage node that died before it

A regression of 3fecbb2e. The entry of N491 foresees it by reasoning, but the README does not list it.

- **Promise:** P8.
- **Trigger:** storage node 6 of zone c is dead for 70 s. Coordinators 1 and 2 lose their disks, the plan is applied to all directories, and zones a and b start. After 75 s zone b fails, and coordinator 3 starts.
- **Result:** no put succeeds in 45 s. Coordinator 3 waits for nodes 2, 5 and 6, although its machine has not restarted.
- **Cause:** its unknown list counts as all storage nodes. The dead node makes a third domain, so a write quorum needs two.
- **Script:** `recovery-lists-dead-witness.py`, 2 of 2 runs. The longest stall is about 2 s if coordinator 3 runs during those 75 s, with the parent of 3fecbb2e (2 of 2), and with v0.4.0.
- **Variant:** with `SECOND_NODE=1`, all machines restart, and coordinator 3 returns with a second storage node of its zone. It asks for `--accept-copied-disk` (2 of 2). The control passes, and the parent fails too.

## N535 (low): a restore continues below an earlier return to etcd

- **Promise:** BK11, and `docs/backup.md`: new revisions are above each earlier restore of this data by the same user on the same machine.
- **Trigger:** one user restores a backup, returns to etcd, and restores the first backup again.
- **Result:** the revisions fall by 2^40. A watch from etcd's revision does expire, since it is far above the ceiling.
  By calculation, they fall if the restores are under 6.4 days apart, and the watch stays silent in the last 10 hours of those.
- **Cause:** `LoadFile` appends no record to `revision-floors`.
- **Script:** `restore-after-export-lowers-revisions.py`, 3 of 3 runs. Without the return to etcd, the revisions rise.

## N531 (low): an election in etcd is still ignored if the last correction then waits for a quiet period

- **Promise:** IM1, and `docs/migration.md`: each key gets its lease's remaining time, to within 3 s.
- **Trigger:** that of N501, but the storage nodes return 18 s after the election, with the default quiet period.
- **Result:** the import succeeds, and the key expires 20 s before its lease.
- **Cause:** the second `checkQuietPeriod` of 7814010f passes by then, while the expiries are from before the election. It does not compare etcd's term with theirs.
- **Script:** `long-correction-hides-election.py`, 2 of 2 runs. If the nodes return at once, the difference is 0.5 s, so the case of N501 is fixed.

## N533 (low): a retried correction stores late deadlines

- **Promise:** that of N531.
- **Trigger:** etcd has had an election during the import. A gateway is paused just as it receives the corrected deadlines.
- **Result:** the import succeeds, and the key expires 11.5 s after its lease.
- **Cause:** the retry of `SetDeadlines` repeats the relative TTLs. `addClockLags` reads only the shard's first key, which needed no correction.
- **Script:** `retried-correction-lengthens-ttl.py`, 2 of 2 runs. Without the pause, the difference is 0.0 s.

## N534 (low): a short move still fails a restore

- **Promise:** BK7, and the changelog's line for 085641a0.
- **Trigger:** short moves run beside a restore. The gateway's round trip is 80 ms to the catalog's leader, and near zero to the followers.
- **Result:** the command exits with `move N is unfinished` instead of retrying. The cluster stays open, and later restores succeed.
- **Cause:** the move starts after `state`, and a poll reports its end before the leader's refusal arrives. 085641a0 covers each of those alone.
- **Script:** `short-move-fails-restore.py`, 6 and 5 of 60 restores in two runs. None of 60 failed without the delay, or at 10 ms.

## Tried without a find

| Subject | Script | Result |
|---|---|---|
| 3fecbb2e | `recovery-omits-returning-zone.py` (override-fixes) | Passes, with a stall of 1.7 s |
| 085641a0 | `check-restores-beside-moves.py` | 46 rounds with pending moves, competing restores, kills, pauses, stalled disks and cut links. Exactly one restore succeeded in each, with the right objects. |
| 65673ec5 | `check-former-catalog-leader.py` | 10 leaders with a stalled or slow disk, or cut or delayed links to the followers. No command stalled for over 3.5 s. The seed's filter by message type was not reproduced. |
| 6fbc75d6 | `check-cache-eviction.py` | 240 MB of values on nodes of 256 MiB, with churn and moves: no violation or false alarm. No bit was flipped. |
| 7814010f | `check-import-history.py` | 6 imports under load, with faults into the cut-over. Objects and watch histories equal etcd's, also after moves and a restart. One went into v0.4.0, which was then upgraded. |
| Restore | `check-interrupted-restores.py` | 97 rounds of interruptions, aborts, racing clients and power losses, 75 of them with both releases |
| Restore | `check-restore-layouts.py` | 60,000 objects through six layouts: 1 to 5 replicas, 32 shards, 1,352 parts, absent nodes, drains and removals |
| Upgrade | `check-tools-during-upgrade.py` | 4 runs of an upgrade, a return and an upgrade under load, one with pauses and kills, and one from format version 3. No violation, with 160 backups and 75 undos. 32 of the backups were restored and compared. |
| TTLs | `check-round-trip.py` | An undo, an upgrade, a restore, a return to etcd with a raised revision, and an import add 29 s, within the documented 20 to 40 s. |

## Leads

- In format version 4, a gateway's planned stop failed an undo once, with `connection refused`. The message says that the creation may still apply, although it was never sent.
- The imported events of one revision can have another order than in etcd. The comparison above sorts them.
- By reading: loading one backup into etcd twice reuses the first etcd's revisions.
- By reading: an error of `Begin` lacks the advice to repeat or abort, although the cluster may already refuse clients.
- Not run: kube-apiserver, TLS, the automatic activation, and more than 60,000 objects.
