# Log entries in memory

## Problem

Each limit on log entries applied to one Raft group, so a node with 64 replicas had 64 times as much: 8 MiB before the log writer, 8 MiB in apply, and
40 MiB in a leader's queues. A node with a limit of 1 GiB took 1,883 MiB when it returned after 800 MiB of writes.

## Reproduction

A restart with values of 16 KiB to 1.4 MiB did not reproduce it, even with 100 ms for each sync: the disk drained the queues in time. The test therefore
pauses the node, and delays each `fdatasync` by 1 s for the first 6 s after it resumes.

| Build | Peak of the returning node, one run each |
|---|---|
| v0.3.0 | 1,302 MiB |
| Before this change | 1,161 MiB |
| After | 744 MiB |

## Options

| Option | Result |
|---|---|
| Divide each limit by the number of replicas | Not built. Raft fixes its limits when a group starts, one entry can have 2.5 MiB, and one busy shard needs the whole window. |
| Stop reading sockets | Not built. It also stops heartbeats and reads. |
| One limit per node at each stage (`tuning.Replication`) | Chosen |

| Stage | Beyond the limit |
|---|---|
| Stored entries on their way to one node | The log returns no entries to raft, which asks again after the next heartbeat. Shards take turns. |
| Entries before the log writer | A follower drops the entries of an append. What remains is a valid, empty append. |
| Entries being applied | They wait in the log, and are read again. Small batches pass. |
| Writes in all leaders | Leaders above an equal part refuse, large values first. |

## A second cause

The heap profile showed 160 MiB of flushed write buffers. Pebble removes a flushed batch from its queue by reslicing, so the array kept each database's
last batch, of up to 128 MiB. An empty flush now follows each large one, which replaces the array. Without it, 64 writers of 1.4 MiB values took a
node that never lagged to 1,040 MiB.
