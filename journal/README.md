# Journal

Each file in this directory records one design decision or measurement, as of its time. [docs/](../docs) describes the present.

| Subject | Start at |
|---|---|
| Open bugs | [The README](../README.md#known-issues), and [their tests](known-issue-tests.md) |
| All bugs | [bugs](bugs): a file for each, with who found it, its cause, its fix and its tests |
| Tests and reviews by models | [testers](testers), `protocol-review*.md`, `promise-check*.md`, [replaced tests](replaced-tests.md), [contradictions](contradictions.md) |
| Measurements | [One machine](storm-time.md), [separate machines](full-size-runs.md), [where the time goes](time-breakdown.md), [the roofline](roofline.md), [earlier releases](earlier-figures.md) |
| Revisions and reads | [The sequencer](quorum-sequencer.md), [reads from any replica](validated-reads.md), [revision floors](revision-floors.md) |
| Storage | [The database](shard-database.md), [its layout](mvcc-layout.md), [the log](write-ahead-log.md), [damage](damage.md), [erasure](erasure.md) |
| Rolled-back disks and recovery | [Witnesses](coordinator-witnesses.md), [their model](witness-list-model.md), [a lost majority](lost-majority.md), [leads](leads-of-the-coordinators.md) |
| Lists and watches | [Merging feeds](watch-merge.md), [catching up](catching-up.md), [storms](storm-pacing.md), [selector hints](selector-hints.md) |
| Overload and faults | [Refusals](overload-refusal.md), [a lack of CPU time](cpu-shortage.md), [stalls](reported-stalls.md), [health](health-model.md) |
| Placement | [Moves](move-protocol.md), [the balancer](balancer.md), [indivisible types](indivisible-types.md) |
| Backups and migration | [Continuous backup](continuous-backup.md), [its read-back](backup-read-back.md), [standbys](standby-revert.md), [the import's fence](import-fence.md) |
| kshard-apiserver | [Its design](api-tier.md), [shared watches](shared-watches.md), [its limits](api-tier-limits.md) |
| The simulation | [Its design](deterministic-simulation.md), [rare seeds](rare-seed-failures.md) |

A bug's ID gives its origin. D1 to D91 were known at v0.6.0, E1 to E44 were then found in that release, and N600 and above during the work on those.
F, J, T and the lower N numbers are from before v0.6.0. A D bug that continues an earlier one shares its file.

The reproduction scripts of those earlier bugs are under `test/reproductions` in commit b99bb6da. In a checkout of that commit,
`test/reproductions/run.sh SCRIPT`, run as root, exits 1 if the bug occurs, and `CONTROL=1` omits its trigger.
