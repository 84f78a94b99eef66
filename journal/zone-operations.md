# Operating 1,000 nodes by zone

A restart of one node at a time takes 28 minutes for 1,000 empty nodes, and hours with caches to load. The text status had over 1,300 lines.

## The check before a zone stops

`status --wait-until-safe --zone` runs in the command, on the fields that every release reports, so it also works in the middle of an upgrade.
A check in the controller was rejected for that reason. It needs no further state: without a blocking problem, every listed replica is a live voter that is caught up.

## Status

The loss of a zone causes about 640 problems of two kinds. Cutting the list would hide a third kind, so the text prints one problem of each kind, with a count.
Kinds are the descriptions without their numbers. The JSON output is unchanged.

## Repairs

The limit was one group for 50 nodes, so the 305 replicas of a zone needed 16 rounds. It is now one for six nodes, or two rounds, with a third of the nodes as source or destination.
Clusters of up to 23 nodes keep their limit of three. This is calculated, not timed.

## Spreading a new load

Model of the planner: 100 shards on 300 nodes of about one core, 500,000 objects, four times the reference rates. The time is that until no CPU or log is saturated.

| Option | Time | Result |
|---|---|---|
| Wait 30 s for every bottleneck | 72 s | Before |
| Wait 9 s for any saturated CPU or log | 36 s | Rejected. Hot namespaces that keep changing caused 9 useless moves, and an ordered fill left the pods on a further shard. |
| Wait 9 s for a saturated CPU, only while the cluster's traffic is twice that of 30 s ago | 36 s | Chosen. All other scenarios pass unchanged. |
