# The order of restores that share no data

## Problem

Backup A is restored, that cluster's backup is restored, and A is restored again, all within six days. The last cluster started 2^40 below the one before it.
Catalog recoveries from old disks did the same (J6, F17).

## No function of the data and the clock suffices

A floor f(d, t) must be at least d + 2^40 for data with the last revision d, because the clock may be wrong. The second restore is thus at least f(A, t1) + 2^40, and f(A, t3) must exceed
that. The third command sees the same input whether or not the others ran, so f(A, t) must gain 2^40 in the time of two restores. At one minute, the range of 2^52 lasts three days.

| Option | Verdict |
|---|---|
| No jump if the clock looks plausible | A first restore would depend on the clock, against P7. |
| Require `--min-revision` | It breaks the documented command of v0.4.0, and after a disaster the operator may not know the number. |
| A range of 2^62 and a faster clock term | v0.4.0 could not restore such backups, and JSON numbers would lose digits. |
| Raise the sequencer for a client's higher revision | Any client could use up the range, and writes before its arrival are wrong already. |
| **Record each floor in the user's state directory** | Chosen. |

Records are linked by cluster IDs, so a high `--min-revision` of one cluster does not reach another. A record counts with the clock's rate and no further jump:
with one, daily rehearsals would use up the range, and would put the cluster above a later restore from another machine. A file that cannot be used causes a warning.

`TestBackupFromBeforeTwoRestoresContinuesAboveThem` and `TestRecoverCatalog` in test/operations show it. Commands of different users or machines still need `--min-revision`.
