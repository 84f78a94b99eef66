# Cluster identity

## Problem

After a restore into a new cluster with the same cluster file, one node was started on its old directory. Node IDs and replica IDs repeat
in every cluster, its terms were higher, and its snapshots replaced the majority's data. The handshake compared cluster IDs, but took
its own from the catalog view, which is empty at the start, and accepted zero for the life of the connection.

## Design

The ID comes from the disk before the loop runs. The check is in the event loop, so the simulation runs it too. A node without an ID exchanges
only probes and catalog polls, and replaces its connections when it joins. A v0.2.0 peer states zero until it has a catalog state; its
other messages are dropped and the connection is closed 200 ms later, so that it dials again with its ID.

Refusal protects the data. Two further decisions affect only which nodes run:

| Question | Rejected | Chosen |
|---|---|---|
| Which cluster does an empty node or a gateway join? | The first that answers: a foreign coordinator captured a restarting gateway in 5 of 23 seeds of the fault. | The cluster of most reference disks, or else one that has a majority of its coordinators and no fewer reference disks than another. |
| Which node exits? | Any node that meets another ID, or that disagrees with most coordinators: two foreign coordinators would stop all other nodes. | A starting node that disagrees with most reference disks, a coordinator among them. A node that they have once agreed with never exits. |

The reference disks are those of the configured coordinators and of six storage nodes. Asking all would connect every pair of 1,000 nodes.

## Limits

If most disks are foreign, the two clusters are symmetric: running nodes stay, and a starting node of the minority exits with its files kept.
The only coordinator of a cluster exits if most storage nodes disagree with it. A node without an ID that reaches nothing but a foreign majority
of the coordinators joins them.

The first version of the fault waited a simulated minute for the foreign node to exit. With the check removed, six such seeds took 311 s and
reported only the missing exit. The fault now stops the node after at most 2 s, and the ordinary checks find the damage.
