# J4: witnesses accept an old disk

Found by the project's earlier reviews. A model tester of the documented limits reproduced the first case. Partly fixed.

| Case | Cause | Result |
|---|---|---|
| A snapshot starts with two removed coordinators on snapshots of the same time. Later it runs with the current nodes, and a write is lost. | It passed the check of the former coordinators, and was then written past the mark of the current ones, which compared only numbers. | Fixed within one boot, where the boot record makes the snapshots suspect. Open after a restart of the machines; see below. In format 5 a disk also records its last 64 starts, so it knows which incarnation wrote each number, and a mark of another one fails its check. |
| After a change from five coordinators to four, a wiped one fetches from two that lack a mark. | Half of four does not meet a majority of five. | Fixed: a witness that has lost marks needs a majority of sources. With four coordinators, that is all three others. |
| A copy over its original after a power loss | It counts as a snapshot. | Fixed by [J1](J1-volume-snapshot.md). |
| A wiped witness in format 3 | The replies of that format carry no marks. | Open until the upgrade from v0.3.0 is activated. Nodes of that release cannot send them. |

While only the former coordinators run, nothing can detect the rollback after a restart of the machines: three disks went back together, and they have the bytes of a cluster
that lost power. Without boot records, the reproduction therefore still fails (2 of 2 runs). The current coordinators now refuse the snapshot, but the stale replica has
already taken its history and a later term. Either history may have acknowledged writes by then, so no choice between them keeps all. The intact replica keeps its writes as a fork and raises the alarm.

Two first attempts were too strict. A fresh node that became the fourth coordinator counted as wiped, and waited for a dead one; it now remembers that it was not listed.
A disk that the operator has accepted forgets its earlier starts, or a returning node could make all accepted coordinators drop their disks at a later restart.

**Tests.** `TestRolledBackDiskIsRefusedAfterItHasPassedTheMark` and `TestWipedWitnessOfFourNeedsThreeSources`. `TestRollbackOfAHolderAndItsWitnessLosesNoWrite` is the expected failure.
