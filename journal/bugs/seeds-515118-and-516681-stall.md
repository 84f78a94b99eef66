# Seeds 515118 and 516681 fail liveness checks

**Found by** seeds 500000 to 519999 at 0452e7fb. **State:** fixed. Both were wrong preconditions of the simulation.

Any change of the code alters a seed, so the diagnoses and fixes were checked on a copy of b99bb6da.

- **515118:** writes stalled for 16.7 s while node 1 was cut off, and nodes 2 and 3 were about 330 ms apart.
  The fault began just after another one that had isolated node 2, which still needed snapshots of three groups. Its replicas of shards 1 and 2
  stayed at indexes 597 and 235, against 701 and 250, so neither shard had a working majority. A fault with slow links now waits until all replicas
  have caught up. With that wait at this injection alone, the snapshots take at most 1.4 s, the fault follows, and the seed passes.
  Not examined: why the snapshots of 64 KB and 19 KB, in the simulation's small chunks, did not finish within 16 s on the slow link.
- **516681:** the replicas did not catch up within a minute. All three nodes had restarted within the last 90 ms, and node 1 had lost its boot record.
  The fault "altered values" stopped node 2 until the others would catch up, but the disk check of node 1 needed an answer from node 2.
  The fault now restarts node 2 in that case; see `waitUntilOthersHaveApplied`.
