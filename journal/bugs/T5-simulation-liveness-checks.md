# T5: the simulation's liveness checks were relaxed

**Found by** a review of the tests that had been relaxed.

| Commit | Relaxation | Result |
|---|---|---|
| 8310896 | 20 round trips of any usable link, and no lagging replicas | Already undone before this review. Only links among the healthy nodes count, as the docs say. |
| edde91c | Slow watch readers became fast at the end | Undone. They stay slow and must keep advancing. The first form, one timeout for the whole backlog, timed the client and not the store. |
| e328ee6 | Clients yield to a repeated put | Undone for the production window. It remains for a window of 4 requests, which the workload can overload, and an overloaded gateway may refuse. |
| 129c140 | Busy gateways get the production window of reads | The former test was wrong. A window of 2 reads carries 4 a second over a link of 500 ms, and the test sends 200. |
| c4a46d8 | Checks of settling do not count toward the fault phase | The former test was wrong. That limit checks the number of injected faults, and the simulation itself injects none during those 50 s. |
| eb9ae47 | Balancing transfers after a move are excused | The former test was wrong. Settling is promised for a steady load, and magnified random traffic is none. Other seeds excuse no transfer, and these one per shard and move. |
