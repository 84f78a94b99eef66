# Finds of a model tester of operations-fixes (at 9b81688)

Each script runs under `reproductions/run`. `CONTROL=1` omits the trigger, and `PROGRAM=kshard-v0.4.0` runs that release.

## 1. A catalog recovery uses a rolled-back disk that its node then discards (F19)
- **Promise:** RC1, RC4, `docs/recovery.md#the-catalog`.
- **Trigger:** A disk of the plan is from a snapshot, and another disk has witnessed a later state of it. The plan notices that, and says only that it counts toward no majority.
  `docs/disks.md` advises against restoring one node from a snapshot, but here it can be the last copy.
- **Expected:** The plan's outcome, or a refusal.
- **Got:**
  - (a) `MODE=stale recovery-from-rolled-back-disk.py`: the plan prefers a shorter log on a node that was down. The snapshot, the only copy of an acknowledged Secret,
    is gone 15 s after the first list: no fork, no quarantine, no problem in status. The plan does print `MAY BE LOST`.
  - (b) `recovery-from-rolled-back-disk.py`: the plan says "continues as shard 3, from the replica of node 4". Node 4 moves its store to `quarantine-1`.
    No shard gets a leader, and `recover shard` offers only `--backup` or `--empty`.
  - (c) `rolled-back-coordinators-void-recovery.py`: with three coordinators from snapshots, the plan says "continues with all its writes". Node 1 moves the newly applied
    catalog to `quarantine-1`, and nothing is served in 30 s.
- **Cause:** The witness marks of the former cluster stay valid after `ApplyPlan` (`internal/tools/recovery/disk.go:198`, which also retains only existing quarantines).
  `group.go:38` ranks a rolled-back disk below any other, whatever its log.
- **Repeats:** 2 of 2 each. The controls pass. v0.4.0 has (b) and (c). In (a) it serves nothing, so the silent deletion is new.
- **Fix:** Let the plan store the highest witnessed sequence of each disk, and let `apply` raise the disk above it. Then select the longest log. At least retain the quarantine.

## 2. One returning node halts the whole recovered cluster (N1, new)
- **Promise:** DU7, RC7. **Script:** `returning-node-halts-recovered-cluster.py`.
- **Trigger:** A recovery from disks that missed two earlier recoveries. One node of the lost cluster then starts with its disk.
- **Expected:** That node exits. **Got:** It stays up. All five current nodes exit, and the message tells the operator to "start it with an empty data directory".
- **Cause:** The generation is that of the disks plus 1 (`base/cluster/cluster_id.go`), so the lost cluster counts as later (`catalog/cluster_check.go:65`).
- **Repeats:** 3 of 3, with and without `--min-revision`. The control and v0.4.0 pass.
- **Fix:** Order the IDs of a lineage by the plan's time or first revision, in the 29 bits of generation and nonce.

## 3. A returning majority still serves if the plan's disks missed one recovery (N1, incomplete)
- **Promise:** P2, RC7, `docs/recovery.md#afterward`. **Script:** `returning-majority-of-missed-recovery-serves.py`.
- **Expected:** The returning nodes exit, since they reach recovered ones. **Got:** Two updates from one revision both succeed.
- **Cause and fix:** Those of 2. Both clusters have the same generation.
- **Repeats:** 2 of 2. The control passes. v0.4.0 has it.

## 4. A watch from a current revision expires on a gateway with a stale catalog (F17, new)
- **Promise:** WA8. **Script:** `paused-gateway-expires-current-watch.py`.
- **Trigger:** A cluster that was once restored runs in format 4, as it does during the upgrade. A gateway is paused for 5 s while the three coordinators restart in turn.
- **Expected:** The event. **Got:** `required revision has been compacted`, with no compaction.
- **Cause:** `base/cluster/state.go:177` compares with the ceiling of the gateway's view plus 2^28, and each restart adds 2^28 in format 4.
  By reading, lists (`gateway/listreader.go:125`) and every cluster with a `HistoryFloor` are affected too.
- **Repeats:** 8 of 10 watches, in 2 of 2 runs. The control and v0.4.0 have 0 of 5.
- **Fix:** Expire only after a fresh sequencer read is below the revision.

## 5. `recover catalog plan --min-revision R` does not expire R (J6, new flag)
- **Promise:** RC5, P3, P4. **Script:** `min-revision-does-not-expire-watch.py`.
- **Trigger:** R is "the last revision that clients saw", as the documentation prescribes, and is above the clock's floor.
- **Expected:** Expiry. **Got:** A watch resumed from R continues and never learns of the rollback. A list at R returns `old`, although the write at R stored `new`.
- **Cause:** `tools/recovery/plan.go:240` makes `HistoryFloor` equal R, and only lower revisions expire.
- **Repeats:** 2 of 2. R+1 passes, as does `restore --min-revision R` (`MODE=restore`). v0.4.0 lacks the flag.
- **Fix:** `MinRevision+1`.

## 6. After the loss of two zones, a catalog recovery still opens an unfinished restore (N4, incomplete)
- **Promise:** BK8, BK9. **Script:** `zone-loss-opens-unfinished-restore.py`.
- **Trigger:** The sample layout loses nodes 2, 3, 5 and 6 during a restore.
- **Expected:** No object is visible, and the restore can be repeated. **Got:** 14 to 17 of 100 objects are served, status has no problem, and the repeat is refused. The plan prints `MAY BE LOST`.
- **Cause:** `tools/recovery/plan.go:293` needs a shard with a majority, also if no disk has seen the end.
- **Repeats:** 2 of 2. The control passes. v0.4.0 has it.
- **Fix:** Without a majority the end is unknown, so let the operator choose with a flag, and default to refusing clients.

## 7. An admin command retries until its timeout in a healthy cluster (F20, new)
- **Promise:** OP1. **Script:** `admin-call-is-too-old-forever.py`.
- **Trigger:** 4,096 receipts without a change of the catalog, here from repeating `kshard balancer on`.
- **Expected:** Exit status 0. **Got:** The 1,366th command fails with `began at catalog version 5, which is too old; retry it`.
- **Cause:** The call's own first command evicts a receipt of the current version (`catalog/store.go:221`). Each retry has the same `CallID.CatalogVersion`, which `store.go:162` refuses as `ErrUnavailable`.
- **Repeats:** 2 of 2, at the same command. The control and v0.4.0 pass 2,200 commands.
- **Fix:** Raise the version well before its receipts are evicted, such as every 1,024 receipts.

## Minor, seen once, without a script
- One replica is intact, one copied and one wiped. The shard has no leader, and `recover shard` refuses because it "repairs itself". Only the node's log names `--accept-copied-disk`. `planRecovery` counts a suspect survivor toward the majority.
- After `rule reserve pods --shards 4,5` and `split`, `shard remove 5` moves that part to the general shard 1, not to the remaining reserved shard. It warns that it cleared the rule.
- `certs --renew --remove-gateway-host` silently keeps a name that is spelled differently (letter case, IPv6 form).

## Leads
- A catalog recovery during an import, and its repeat.
- N2 in `recover shard` with 5 replicas: the plan does not prefer the node of a second survivor.
- F7: a returning replica with the last copy of moved keys is deleted if the source's log includes their release.
- F20 with a catalog election inside a call, and in a mixed cluster. By reading, the "too old" refusal can also follow a command that has applied.
- The ceiling step of 2^20 under load, while the catalog's disks are slow.
