# The independent promise check of the final code

A model that wrote none of the code checked **37bae307** against the brief and the documents. **It found no lost write and no wrong answer.** One stall remains open: [N1051](bugs/N1051-proxy-keeps-watches-without-the-store.md).

## Runs

Each node was a process in its own network namespace. Nodes were killed, stopped, paused, cut off (also one way) and restarted: singly, as a shard's majority, and all at once.
Moves, splits, index changes and compactions ran throughout. The checkers extend those of earlier model testers, import no code of kshard, and are not in the repository.

| Run | Faults of nodes | Moves, splits | Acknowledged changes | Compares | Range reads, pages | Watch events |
|---|---|---|---|---|---|---|
| etcd API, 415 s, also with emptied disks | 83 | 109 | 151,244 | 131,291 | 71,316 | 668,432 |
| etcd API, 240 s, three zones, power cuts that drop unflushed sectors | 16 | 85 | 35,178 | 26,118 | 21,094 | 44,415 |
| etcd API, 300 s, a switch-over, and 90 s on the promoted cluster | 84 | 83 | 77,688 | 63,173 | 37,377 | 133,388 |
| The same through two kshard-apiservers, with 17 faults of those | 86 | 119 | 24,914 | 14,211 | 14,459 | 50,803 |

In the last two runs, 59 further faults hit the continuous backup, the follower and the standby's nodes. Each switch-over followed `docs/backup.md`, without kube-controller-manager.
The checkers detected all planted violations: 24 in the etcd record, 7 in the Kubernetes record, and 4 in each promoted state.

## Promises

| Promise | Result |
|---|---|
| An acknowledged write is never lost, and applies at most once | Held |
| A stale conditional update or delete is refused; two writers never succeed from one revision | Held |
| A resumed watch gets every change once and in order, or an expired error | Held. The checker flagged one expiry: its watch began while a shard was down, at a revision older than `min_retention`, which a compaction then passed. That is allowed. |
| All pages of a list show one current revision, with or without hints and indexes; counts are exact | Held |
| Revisions follow real time, also across moves and the switch-over | Held |
| A range delete is atomic; a TTL ends, and never early; history stays for `min_retention` | Held. Through the Kubernetes API, only the end of TTLs was checked. |
| Other shards keep serving, and with majorities nothing stalls for over 10 s | Held on the etcd API: at most 4.1 s. **Broken behind the sample HAProxy** if one API server alone loses the store: a controller saw no change for 575 s (N1051). |
| A cut-off gateway withdraws within 5 s; nodes stay within their memory limit | Held: 3.9 s; 228 of 384 MiB |
| An erasure leaves no replaced value on disk | Held in 2 erasures. The checker ended a third after 90 s of faults, while it still advanced. |
| After a clean stop, the promoted standby and a restore have every write, with its revisions and TTL | Held: 2 promotions of 5.4 s and 6 restores, 4 of them of past revisions, had no difference. The log had no gap. |
| Earlier watches and pages expire on the promoted cluster, and clients continue there | Held. All 20 informers reached the final state. |

## The last fixes

- 50 random histories of an almost idle, compacted cluster ended in an exact promotion. The 20 without a rollback had no gap, and the backup noticed all 30 rollbacks.
  At 1f705723, they found [N1050](bugs/N1050-backup-keeps-a-rolled-back-catalog.md), which 37bae307 fixes.
- The reproductions of N923, N1001, N1010, N1011 and N1050 pass. So does N1000's: 5,000 resumed watches get their next event within 1.1 s.
- The fixes of N911 and N1020 were only read, although every range delete above used the latter.

A lead remains untested: a rollback while the backup's last segment ends inside a range delete, where `checkLiveVersion` makes no check.

## Other checks, by the developers

| Check | Commit | Result |
|---|---|---|
| The 124 reproductions of the bugs that testers found in releases | 37bae307 | 123 exit 0. That of [E41](bugs/E41-split-leases-remove-endpoints.md) ends in its setup, because its split is now refused. It passes with the leases on one shard. |
| `TestInterruptedCommands`, seeds 201 to 260 | 0c814102 | All pass. |
| Simulation seeds 1000001 to 1020000 | 25960d19 | One [stall of a write](leads-of-the-coordinators.md#seeds), and no wrong answer |
| Simulation seeds 2000001 to 2020000 | 1f705723 | One [stall of a watch](bugs/N831-resumed-watches-stall-during-splits.md#seed-2018034), and no wrong answer |
| The unit tests ten times, on three CPUs beside 1.5 busy ones | 25960d19 | All pass. That omits `-race`, the packages that run on simulated time, and the modules `test` and `apiserver`. |

## Not checked

Scale and latency figures; upgrades; TLS, certificates and encrypted backups; S3; imports, undos and recoveries; damaged or full disks; overload; `restore --time`; a promotion without the location;
the Node authorizer; alerts; the balancer. The runs shared 8 cores, had a few thousand objects, and lost CPU time to the host in 14 of their seconds.
