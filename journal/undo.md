# Undoing a mistake

## Problem

A deleted namespace could be recovered only by restoring everything into a new cluster, from the last backup.

## Writing the objects

| Option | Result |
|---|---|
| The ingest protocol, with the original revisions | Closes the cluster, and watches would miss versions below their positions. Not built. |
| Client writes in key order | `pods` precedes `replicasets`, so the garbage collector may delete restored pods. `deployments` precedes both, so its controller may create a ReplicaSet with the old name and a new UID. Not built. |
| **Conditional client writes by create revision, Namespaces last** | All UIDs survive, and no duplicate appears. kube-controller-manager [must be stopped](garbage-collector.md) all the same. |

Owner references would give the exact order, but values may be encrypted. Consecutive objects of one type are written
concurrently, so a prefix of one type is not limited by the write latency. The command sorts locations, not objects, and
rereads the file for each 256 MiB.

## From a time to a revision

The catalog's replicated samples are 10 s apart, so `--time` would have lost the last 10 s before a mistake. Replicating more of them
costs a log entry each. The leader keeps a second timeline in memory instead, with four samples a second. The request carries
an age, so no two clocks are compared. A delayed request would select a later state, which may contain the mistake, so the command
adds a margin to the age and repeats the call until the margin covers its duration.
