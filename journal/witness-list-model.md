# Checking changes of the witness list, and what status calls safe

## Problem

Changes of the witness list had only been argued, and status derived "safe" from the Raft groups alone.

## The model of the list

`internal/witness/list_changes_test.go` runs nine real services on simulated logs, beside a model of the catalog and the controller. Views lag without bound, nodes crash,
lose their boot records and return on snapshots, and links are cut. Reports are dropped, and each LSN reaches a bare majority or less. It is seeded, not exhaustive.

| Check | Result |
|---|---|
| No real check passes without an attested LSN | Alone, it found nothing in 200 s, even with a controller that does not wait for merges. Later it found [N692](bugs/N692-merge-forgets-a-start.md). |
| After each step, no set of present answers confirms a storage disk without an attested LSN, for any view | It finds that controller in the first seed. It found [N691](bugs/N691-check-omits-replaced-witness.md), and two holes in the first fix of that. |

With the fixes, 1,200 seeds pass, with 9,369 changes of the list and 7,806 rollbacks. The model runs only this release, and has no operator's flag.

## The operator

`internal/simulation/operations_test.go` adds, drains, removes and wipes nodes, cuts the power and recovers the catalog. After each operation it stops a node or a zone once the command's own check allows that.

| Version | Result |
|---|---|
| The stop follows the answer at once | It found [N693](bugs/N693-six-coordinators-wait-after-a-replacement.md), but passed 80 seeds with a status that ignores a pending change of the voters. |
| The stop waits up to three plans for such a change | That status fails 2 of 80 seeds. The real one passes 240. |

Two further failures were mistakes of the test: it repeated `node remove` as a new command, and demanded a problem for a zone although only two zones may have had disks. The second was not replayed.
Neither version found [N752](bugs/N752-growth-drops-a-crashed-zone.md) or [N753](bugs/N753-safe-just-before-a-growth.md), which need a penalized coordinator.

## Mixed seeds

`kshard-sim run --first-seed 690001` on f6ad6bff finished 3,151 seeds in 19 minutes on three cores, and was then stopped. None failed.
Earlier commits of this work passed 120 mixed seeds, and 150 with `--fault "rollback at any moment"`.
