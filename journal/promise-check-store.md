# The independent promise check of the store

A model that wrote none of the product checked **5f29a836** with its own recorder and checker, which share no code with `test/promises` and are not in the repository.

**No record had a lost write, a wrong answer or a wrong restore.** Beside a failed minority, the longest stall was 4.6 s; the documented limit is 10 s.

## Promises

| Source | What was checked |
|---|---|
| P1 | Each acknowledged write is in the change log at its revision, with its value and previous value. Each change has a request or an elapsed TTL as its cause. |
| P2, retries | A compare held just before its write, and was false at a conflict. A refused write never applies, and one with an unknown outcome at most once. |
| P3 | A new or resumed watch receives exactly the changes of its range, in order, with `prev_kv`. Progress passes no undelivered event. Expiry needs a compaction. |
| P4 | Each read, page, RangeStream and count equals the state at its revision, with exact `count` and `more`. Expiry needs a compaction. |
| P5 | A shard without a majority acknowledges nothing for 12 s, and another one serves meanwhile. |
| P6 | No header is below a revision that any client received before the call, and a write's is higher. |
| P7 | Moves and splits run during all faults but that of P5, and during the upgrade. |
| P8, `failures.md` | With a minority's fault in place, the other gateways complete a write, its event, a read and a list on four types within 10 s. At the end, the informers catch up. |
| P9 | Those probes continue beside unread, oversized and truncated requests on their connection. No node's resident memory exceeds its limit. |
| `recovery.md` | All 18 cells of the table of restarts. In an "Operator" cell nothing is acknowledged until one `--accept-copied-disk`. A zone's empty or old disks need no operator. |
| `backup.md` | A restore by revision, by time, of the last state or of a file, and a promoted standby, equal the record at their revision. New revisions are higher, old watches expire, faults leave no gap, and `--verify-only` reports a missing segment. |
| `operations.md` | The restart by zone. The upgrade from b99bb6da by the documented steps, with two nodes that go back, and then to six coordinators. |

## Method

Each node is a process with its own address, boot ID, `/dev/shm` and ext4 volume on a loop device. A power loss shuts the file system down without
flushing its journal. A rollback restores the block device, so the node cannot recognize a copy by its files. nftables drops packets, also in one direction.
The worst disk fault cuts off one zone, writes to the other two, stops the second of those and rolls back or empties the first.

The clients use clientv3 3.7.4. One watch records all changes; the checker first proves that this log is a legal execution of the writes,
and then compares every other answer with it. `min_retention` is 0, with a compaction about every 8 s. Lists rotate over gateways, repeat pages, change
their options and pause. All processes shared 3 CPUs, so the load stayed below about 3,000 operations/s.

The checker reported each of 24 doctored records under the expected promise. Two bugs were planted in copies of 495467d5:

| Planted bug | Result |
|---|---|
| The disk check needs no quorum | 63 violations of P1 and 111 of P4 after one rollback |
| The log is not synced | The cluster did not return from a power loss |

## Runs on 5f29a836

No run was repeated. A stall is the longest interval without a completed probe on a gateway outside the fault.

| Run | Faults | Moves and splits | Acknowledged writes | Point reads | Pages | Watch events | Stall |
|---|---|---|---|---|---|---|---|
| Process, disk and link faults; 9 nodes, TLS | 26 | 83 | 56,855 | 74,959 | 15,218 | 316,779 | 3.6 s |
| 150 more writers and readers | 10 | 29 | 103,342 | 178,866 | 5,305 | 414,775 | 4.6 s |
| Lists of 50,000 pods; 256 MiB, cache 8 MiB | 14 | 30 | 64,169 | 26,108 | 16,800 | 130,154 | 2.2 s |
| Five replicas, TLS | 20 | 47 | 23,770 | 16,009 | 6,175 | 69,204 | 3.8 s |
| Witnesses: six coordinators | 13 | 34 | 13,454 | 14,438 | 3,812 | 66,061 | 1.6 s |
| The table with three coordinators | 6 | 22 | 5,701 | 3,920 | 1,441 | 21,669 | |
| The table with five | 6 | 22 | 6,373 | 4,739 | 1,725 | 25,312 | |
| Upgrade, TLS; each step counts as a fault | 21 | 62 | 25,660 | 29,531 | 7,347 | 101,150 | 1.6 s |
| Encrypted backup to a directory, TLS | 8 | 56 | 20,507 | 21,785 | 5,382 | 100,848 | 0.7 s |
| The same to SeaweedFS | 8 | 61 | 17,217 | 15,221 | 5,817 | 55,426 | 0.8 s |
| Total | 132 | 446 | 337,048 | 385,576 | 69,022 | 1,301,378 | |

They include 28 restores, 1,753 resumed and 314 expired watches, and 2,411 writes with an unknown outcome, of which 914 applied.

Runs on seven earlier commits from c4417632 to bd159b65 had no violation in 515 faults, 1.36M acknowledged writes and 84 restores. One had 32 shards.
Two runs with coverage counters executed 350 of the 401 blocks that changed between 495467d5 and 1958eea2, among them the late header and the paced catch-up, but not the suspension for a cold leader.
On 495467d5, the first backup run to finish failed because the harness took the base's revision for the restored one; it was corrected and repeated.

## Findings

Neither breaks a promise, because another gateway served.

1. **The end of an outage can withdraw the gateways that waited through it.** When the needed node starts and is also a gateway, the other two shed their clients
   within 0.6 s, and accept them again after 1 s. The comment on `recoveryDelay` means to prevent that.
2. **A gateway can stay withdrawn for 30 s after its fault has ended.** That followed repeated outages, and once a partition that was only the second withdrawal
   of its process. The log gave `return_delay=30s`; which stalls had raised the penalty was not established. `kshard cancel --node` does not end it.

6280bd89 and aadee6e6 were also read. Both only lift the apply pace, and change neither the entries nor their order. Raft passes on all committed
entries without a size limit, so `lastChangeIndex` misses none, and `fetchTask` is set during the whole wait of a snapshot.

## Not covered

- Clock skew, and delays on links: the kernel has no netem.
- Damaged or full disks, `kshard recover`, imports, undos and a backup's gap.
- The reference load, the sequencer's relays, and the balancer's own moves of keys.
- Selector hints, indexes and API servers, which have their own check.
- The exact conditions for `too many requests`, and the remaining TTLs after a restore. A key with a TTL of 4 s may be absent from a restore; one with an hour may not.
