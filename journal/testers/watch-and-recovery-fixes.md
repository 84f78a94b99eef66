# Finds of a model tester of watch-and-recovery-fixes (a model tester), at cb1c6f1

## 1. After one burst of 20 puts, overlapping watches stay suspended and read history indefinitely (regression from N84)
- Promises: WA9, P9; N84 says that they lag "for as long as such a load lasts".
- Trigger: 10,000 distinct overlapping ranges of a type that is split over 4 shards; 20 concurrent puts of 1 byte, once. Afterwards only an unrelated Lease is written, 10 times a second.
- Expected: the watches return to their feeds. Got: 30,000 to 49,000 empty history reads a second until the end of the run (30 s), `watches_behind=9567`, and the next event takes 1.3 s. With 30,000 ranges: the burst takes 8.7 s, and the next event 4.2 s. `kshard status` lists no problem.
- Cause: `extendOrEndSuspension` (internal/gateway/watch/history.go:98) resumes a topic only if it is within 0.5 s of the present when it gets its *next turn*. Once one round of `overlapReads` takes over 0.5 s, almost none is, although each read is empty.
- Repeated: 3 of 3. With 3,000 ranges, this burst suspends none. With 30,000 ranges on one shard, the reads ended after about 10 s (258,000 reads).
- v0.4.0: not affected (the burst takes 0.44 s, 0 reads/s).
- Control (the same puts, 300 ms apart): 0 reads/s.
- Script: `suspended-overlapping-watches-never-resume` (45 s; WATCHES=30000 on a faster machine).
- Fix: end the suspension when the last extension returned no or few events, whatever its age; `connect` adds the remaining gap.

## 2. Clients on slow links starve a stream on a fast link (regression; N83 with N81/N82)
- Promises: P9, LV1.
- Trigger: 80 clients, each on its own link of 400 kbit/s, get one update of a ConfigMap of 1,000 KiB; gateway with 2 GiB. A client on an unlimited link watches Secrets, and one of 300 KiB is updated.
- Expected: its event at once. Got: after 23 s. The delay is the transfer time of a slow client, so up to 10 minutes at N83's minimum of 3.2 KiB/s (by calculation).
- Cause: the slow streams hold the shared memory and the reserve of the class (response_memory.go, `findResponseMemory`), and `sampleProgress` keeps them. A response is released only as a whole, so nothing is freed until the first transfer ends. The fast stream must have the same class, as any stream with a like history and event size has.
- v0.4.0: not affected (0.02 s).
- Repeated: 2 of 2; 27 s at 200 kbit/s, where 36 of the 80 reading streams were also ended. The control (no slow link) takes 0.02 s.
- Script: `slow-links-starve-fast-stream` (30 s).
- Fix: bound the time for which a response may hold a *reserve* while its queue waits (5 s, whatever its progress), or move its charge out of the reserve as other transfers free bytes.

## 3. WORST: a catalog plan knows of a rolled-back disk, lets it vote, and loses an acknowledged write (N102's fix)
- Promises: P1, RC1, RC4, DU3.
- Trigger: the layout of deploy/cluster.yaml. Nodes 4 and 5 acknowledge `new` while node 6 is down. Coordinators 2 and 3 lose their disks, and node 4 returns on a snapshot of its stopped process. ONE pass of the recovery. Nodes 1 and 5 start 8 s after the others.
- Expected: `new`. The plan prints "Node 4 has a copied, rolled-back or damaged disk, whose replicas count toward no majority" and "Shard 1 continues with all its writes".
- Got: `old`; node 5's intact replica becomes a fork. The same happens if all three coordinators are lost and only node 5 starts late.
- Cause: `acceptRollbacks` (internal/tools/recovery/plan.go:315) assumes that a node sets an unaccepted disk aside when it starts. But the new coordinators 2 and 3 are founders without marks, so they attest it, and `keepGroup` keeps node 4's replica with its real `Disk`. Unlike N105, the plan has the evidence.
- Repeated: 2 of 2, and 1 of 1 without any coordinator. The control (no rollback) passes. 70fbbcb, the commit before N102's fix, passes; v0.4.0 fails too.
- Script: `plan-keeps-known-rolled-back-voter.py` (35 s).
- Fix: `ApplyPlan` stores the marks of each unaccepted rolled-back disk on all disks, or sets that disk aside itself.

## 4. A repeated plan still jumps if a lost node was removed from the cluster file (N104 is incomplete)
- Promises: P6, BK11.
- Trigger: N104's, but a lost storage node is removed from the cluster file (step 2), and one of its shards keeps a majority. Both plans are applied to every disk.
- Expected: a later restore issues a revision above 65527164481785. Got: 64427661691441.
- Cause: `findCatalogRevision` (plan.go:265) compares `unstartedCount` with `len(previous.Nodes)`, which includes the nodes that `keepGroup` adds with `absentDisk`.
- Repeated: 2 of 2. The control (one pass) passes. v0.4.0 fails too.
- Script: `repeated-plan-with-removed-node-jumps.py` (25 s).
- Fix: count only the nodes whose `Disk != absentDisk`.

## Leads
- N83 remainder: 4 of 80 reading streams were ended on a shared link of 20 Mbit/s (`LINK_MBIT=20`, once), and 36 of 80 on links of 200 kbit/s each (once). The cause is unknown; TCP retransmission timeouts are possible.
- 360 overlapping watches with events of up to 1 MB on a gateway of 256 MiB needed 67 s to catch up, and read 7 events for each one delivered (once; not compared with v0.4.0).
- By reading: a repeated plan accepts every rolled-back disk (`isRepeated`), so it has N102's needless successors again.
- Not run: suspension during a compaction or an import; kube-apiserver; N74 beyond its own script.

The two Go scenarios can be added to test/reproductions/watch-fixes/watch-check, whose other files these are.
