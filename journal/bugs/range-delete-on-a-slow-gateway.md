# A range delete on a cut-off gateway delays its keys

**Found by** the simulation, in 1 of 300 seeds with `--fault 'lasting link faults'` (seed 23 at 098776a8). **State:** open, without a test of its own.

A gateway outside the healthy part of the cluster began a delete of `/registry/`. Every gateway then suspended its requests for those keys.
The deleting gateway's steps took seconds each, and the controller had not finished or aborted the deletion 10 s later. No answer was wrong.

Seed 18 of the same run was an error of the test. Its tuning allowed a gateway one value in flight for each shard, and a round trip took 390 ms,
so a write waited behind the others for 17 s. With a slow core, the gateways now get the default backlog; that write then ends after 9 s.
