# Read errors and full disks

In v0.3.0, EIO from one table made a node exit at every start, with all its replicas. A full disk could end it with a panic.

## Reads

| Option | Result |
|---|---|
| Treat the errno as damage wherever it is returned | It cannot tell a read from a write, and misses an error that an iterator's user drops. |
| Record it in the database's file system, and rebuild | A brief error on all nodes stops every replica of a group, and none has a source. |
| The same, but reopen the old files once the failed read succeeds | Chosen. An intermittent sector would restart its replica forever, so the second error prefers a peer. |

The retry reads only the file or the log entry that failed. Verifying the whole database would delay every real rebuild by that time.

A log that is unreadable at a start still ends the node. Skipping its segments, as for a bad checksum, would discard entries on every node
after a brief error of all volumes.

What the tests found beyond the first fix:

- Failing each read of a start, a scrub and a compaction in turn: `Stat` of an open table halted the node.
- A damaged ext4 inode cannot be unlinked, so the deletion of the old database has to tolerate that error. So does the sync
  of a copied store, which halted the node in 11 of about 30 seeds.
- Pebble 2.1.7 panics with `did not find manual compaction` if one part of a parallel compaction fails while the next is cached.
  A compaction in one part would avoid most of that, but needs space for a whole level and delays a stop. Refusing all compactions after damage
  would block `Compact` forever. `engine/scheduler.go` recovers from that one panic.

## Writes

Pebble calls `Fatalf` after a failed write of its manifest, panics after a failed sync of its directory, and retries a failed flush without a pause.

| Option | Result |
|---|---|
| Halt the loop from `Fatalf`, and block there | It holds locks that the loop may wait for, and covers no other panic. |
| Exit in the file system, before Pebble sees the error | Chosen. The files are those of a crash, which they must survive anyway. |

One node with six shards ran on a tmpfs that was filled during a load, and was then restarted with 0 to 28 KiB free.

| Build | Runs | Status 1 and a message | Panic | Still running after 25 s |
|---|---|---|---|---|
| Before | 12 | 9 | 2 | 1 |
| After | 16 | 16 | 0 | 0 |

The later restarts all ended in the log, which now rewrites its tail first, so `test/faults` fails the manifest's writes with strace.
Filling the disk just before a flush was expected to panic, and did not in 5 attempts: the table fails first, which was handled.

One panic was a division by zero that 150 further restarts did not repeat. From the source, the likely cause is an `Open` that fails after it has
started a compaction, and closes the file cache under it. A failed listing of the directory at that step could still do so.
