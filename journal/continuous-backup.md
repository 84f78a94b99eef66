# Continuous backup

## Problem

A backup of 12M objects took 269 s and was a local file, so the loss of a region lost minutes of writes. The targets were a loss of at most 5 s,
one core at the reference rates, 200,000 objects/s for a base and a restore, and 10 s for the promotion of a standby.
Only the options with numbers were measured. The others were rejected by reading code.

## The library

| Option | Result |
|---|---|
| gocloud.dev/blob, for both schemes | Its file driver never calls fsync, and its "if not exists" is a stat before a rename. So `file://` would be neither durable nor exclusive. It also raised the version of gRPC. |
| **minio-go for S3, and `base/atomicfile` for directories** | One library call for each S3 operation. The directory store reuses the code that already wrote backups, with a hard link for exclusive creation. |

There is no chain of credential sources. A chain ends at a metadata address, and turns a missing variable into a timeout.

## The source of the changes

| Option | Result |
|---|---|
| An etcd watch of all keys | It has no TTLs, does not show range deletes, and decodes and encodes every value in the gateway. |
| A feed in the gateway | It needs state in the gateway, and resume logic beside it. |
| **Unary pages of each shard's change log, once a second** | The gateway stays stateless, and a retry on any gateway is the failover. Catching up is the same code as following. |

The request omits previous values, which would double the traffic. The reply has the shard's elapsed time for the TTLs, and the hidden intervals of
range deletes. Without those, a segment could end inside a delete, and a restore would give half of it.

The first writer read, encoded and uploaded in sequence. The S3 server was paused for 40 s under 5,000 writes/s, with two clusters, the server and the generator on 3 CPUs, one run each:

| Writer | The standby's lag 15 s after the pause |
|---|---|
| In sequence | 24 s |
| **Three segments at once** | 0.3 s |

## A second writer

| Option | Result |
|---|---|
| A lease object | Its safety needs a clock. |
| A record in the catalog | It does not exclude another cluster, and is lost in a recovery of the catalog. |
| **Exclusive creation of each sequence number** | No clock. A wait of 2.5 s only decides which writer goes on. |

An idle cluster gets a segment every second too. That costs 86,400 requests a day, and gives the wait, the lag and `--time` one mechanism.
A descriptor object with the archive's ID was dropped before it was written: its loss would have cost the whole archive. A segment confirms each base instead.

## The restore

| Option | Result |
|---|---|
| Store the base, and replay the segments into the cluster | It stores every superseded version on all replicas, finds damage after it has changed the cluster, and does not serve an undo or `--to-etcd`. |
| **Merge into a temporary backup file** | Every command that reads a file works unchanged. It needs an external sort, one more pass and local disk. |

## The standby

A first design kept the position in the follower, and promoted through a file, as the import does. A restart then reloads everything, and a dead follower blocks the promotion.
The position is now in the catalog. That alone was unsafe: a follower could store a part of a later segment between the promotion's last read and its finish.
So a follower first raises a limit in the catalog, which a promotion makes final.

## Speed

The cluster had 12 shards on 20 cores, with its data in memory-backed files, and 1.5M objects. The host withheld 168 to 579 CPU-seconds in four of the six runs, so only the last pair counts, and no gain was measured by itself.

| Step | Result |
|---|---|
| A base, in sections that the shards' key counts find | 1.57M objects in 4.1 s and 32 CPU-seconds. The sequential reader was not run on that machine; [it had reached](backup-and-import.md) 154,000 objects/s on another. |
| A restore, with parallel decoding and two calls for each shard | 17.7 s, which **misses the target by a factor of 2.2**. By its progress lines, the copy took about 10 s and the check 2 s. The merge, the moves and the verification took the rest. |

The copy alone is at about 160,000 objects/s, while the command averages 3 of its 12 cores. It was not profiled. The first suspect is the one gateway
that all calls pass. The check could also run inside the merge. [The profile](backup-speed.md) cleared the gateway.

## Wrong guesses

- SeaweedFS answers a GET of a prefix with an empty object, so the check for a single backup at the location refused the second start.
- An empty listing was taken for the end of the log, so a misspelled location promoted a stale standby. A model tester found it, and that a base beyond the end of the log was ignored.
- `recover shard --backup` hashes the backup into its confirmation. The recovery's own gap, and each idle second, changed the state that the location gave.
- A simulation test that read changes in pages of 1,000 bytes was slower than its workload, and one seed never ended.
