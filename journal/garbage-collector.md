# Undo and recovery beside the garbage collector

## Problem

[The undo](undo.md) wrote owners before dependents, on the guess that this order was enough with kube-controller-manager running.
Its test used a Deployment, and passed. The garbage collector, however, caches the UIDs of deleted owners, and deletes a restored dependent without
asking whether the owner is back. With a ServiceAccount that owns a ConfigMap that owns a Secret, objects vanished after an undo that had exited with status 0.
It takes a dependent that reaches the collector before its owner: three runs lost none of 122 objects, and with the collector paused during the writes, 80, 70 and 8.
A shard recovery has a second form of the problem: objects on healthy shards lose their owners, and even a new collector deletes them.

## Detecting the collector

| Option | Result |
|---|---|
| Compare the Lease's `renewTime` with the clock | Needs two clocks to agree, and a readable value. Not built. |
| **Watch the Lease's mod revision** | Works on encrypted values. Refuses at the next renewal, and accepts after the lease duration plus 5 s, by when a standby would have taken over. The catalog's timeline counts the time before the command, so an operator who stopped it earlier does not wait. |
| Write an orphan, and see whether it is deleted | Would detect `--leader-elect=false`, but an API server that requires encryption fails every list of that type. Not built. |
| Demand a flag when there is no Lease | Breaks every use without Kubernetes, and a flag that is always passed checks nothing. The command warns, and detects the deletions. |

A Lease on the lost shard cannot be read. Its holder has exited by then, but a restarted one acquires it as soon as the shard serves. The plan
says so. The command then fails, and prints a revision at which the deleted objects still exist. Keeping the shard closed would not
help, since only the acquisition reveals the waiting process.

Shards with only Events and Leases skip all checks. They are the most likely to be recovered empty, and their objects own nothing.

## Naming the orphans

Stopping the collector only delays the deletion of real orphans, so the operator needs their names. That takes the UIDs of all objects, a read as long as
a backup. It runs after the shard has opened, at the recovery's revision, so it does not lengthen the shard's outage; the plan states only the rule.
An undo reads just the owners that its selection lacks, whose keys the file supplies. A client that deletes an encrypted object during the check
is indistinguishable from the collector, and fails the command too.

## Costs of verifying backups and restores

500,000 objects of 1.4 GiB on four shards, one machine at load averages of 50 to 95, alternating:

| | v0.3.0 | Parallel compression, and decoding the output |
|---|---|---|
| Backup, seconds | 8.6, 10.2, 15.8 | 6.3, 14.8, 12.5 |
| CPU seconds of the command | 10.4, 10.4, 10.2 | 13.5, 15.9, 15.8 |

The load hides any change of the duration. zstd ran on one thread and leads the profile; pages are still fetched one at a time.
A restore took 10.0 and 12.3 s, of which reading the keys back was about 1 s. Its nodes spend a third of their CPU in copies and system calls, and no other function exceeds 4%.
