# Finds of a model tester of recovery-plans

The scripts are in test/reproductions/recovery-plans.

## N181: a repeated plan prints a new revision floor, but keeps the old one

- **Severity:** wrong answer, with exit status 0.
- **Promise:** docs/recovery.md: new revisions are above all earlier ones, all watches expire, and steps 3 to 5 can be repeated.
- **Trigger:** a plan is written, but the operator restores a backup instead. Later the same user, on the same machine, repeats steps 3 to 5 on the
  original disks with the same `--output`. The command prints a floor above the restored cluster. The cluster starts 40 million revisions below
  that cluster's, and a resumed watch neither expires nor gets the next write.
- **Cause:** `writeCatalogPlan` (cmd/kshard/recover_catalog.go) keeps a file with the same `Confirmation`, which does not cover `MinFloor`.
  The printed floor and the floor record belong to the discarded plan.
- **Script:** `repeated-plan-keeps-old-floor.py`, 2 of 2. The control, which deletes the first file, passes.

## N182: a shard with an intact majority has no leader if a copied disk has its longest log

- **Severity:** outage. It is a regression: the script passes with v0.4.0.
- **Promise:** P8, and the plan's "Shard 1 continues with all its writes".
- **Trigger:** five replicas, a power loss and a catalog recovery. Three disks are intact, one is lost, and the former leader's is a copy with
  one unacknowledged entry. `kshard status` says to start a node that runs, or to run `kshard recover shard 1`. That refuses: the shard "repairs itself".
  Only the copy's log names `--accept-copied-disk`, which was not tried.
- **Cause:** `requireLongestLog` (tools/recovery/rollback.go) requires the log of a suspect replica. That replica waits for a leader or for
  all other voters, one of which is lost. `planRecovery` (controller/admin_recovery.go) sees a majority.
- **Script:** `copied-longest-log-blocks-majority.py`, 2 of 2; the second run had no read for four minutes. The control without the copy passes, and so do three replicas.

## N183: going back to the former cluster lowers the revisions, and stalls watches without an error

- **Severity:** wrong answer, from a documented procedure.
- **Promise:** a watch gets every event or expires; docs/recovery.md, "To go back to the former cluster instead".
- **Trigger:** the recovered cluster serves a watch. The operator stops it, deletes `store/REPLACED` and starts the former disks.
  The revision falls from 64447853822721 to 2097162. The etcd client's watch gets neither the next write nor an error in 20 s.
- **Cause:** the procedure raises no revision, and does not say to restart the API servers and every informer.
  The message of `RunUnlessReplaced` (server/process/replaced_marker.go) gives the same advice.
- **Script:** `return-to-former-cluster-stalls-watches.py`, 2 of 2. The control, a restart of the recovered cluster, passes.

## Tried without a find

- `random-catalog-recoveries.py`: 16 recoveries under load, with moves, added shards, lost and copied disks, and deleted boot records.
  No plan without a key loss lost an acknowledged write, revisions rose, and old watches expired.
- Eight recoveries during or after a range delete of 12,000 keys, also with a stale replica. None left a partial delete.

## Leads

- A power loss during `shard add` left a shard that "has no majority and owns no known key". Its replica became `fork-shard-5-term-1-index-1`,
  with the alarm for lost committed writes, and `--wait-until-safe` failed, although that plan lost no key. This resembles N152.
  It showed once after such a plan, and twice after plans with a loss in other shards. `compareWithSuccessor` forks whenever `Source` is zero.
- By reading: `ExtrapolateRevision` does not limit a record's time to `revisionEpoch`. A restore with a clock at 1970 makes the next one
  start near 3.6e15, and no message names the file of the records.
- By reading: an atomic range delete does not seem to pass through `checkLateReply`.
- Not run: informers of a real API server, an absent, read-only or shared home, concurrent commands, and a paused gateway during `recover shard`.
