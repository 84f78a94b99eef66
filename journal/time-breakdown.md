# Where the time goes at full size

## The question

In the first attempts on separate machines, a storm took 327 s and a list of 4M pods up to 147, while cores were idle. One machine shows neither.
What do the machines do in each phase of the main job, and what do the last ones wait for? `short-hour` without the backup, on 24 machines with 108 cores, is the smallest fleet that carries the load.

## Method

Every machine samples its kernel's CPU accounts and its nodes' stage histograms every 5 s (`scripts/cluster/breakdown.py`). Each run is the reference load with TLS and default settings, and every answer is checked.
The machines are VMs on shared hosts. Their packets pass through two user-space forwarders with one thread each, which limit a machine to 330 MB/s or about 15,000 packets/s. A bare round trip takes 2 to 3 ms.

In the shares of core time, *computing* is kshard's user time. *Sending* is its system time, which is mostly sockets, plus interrupts and the forwarders. *Clients* are the generators, which run beside the gateways.
*Disk* is idle time with a pending disk request. *Waiting* is other idle time, and what the host withheld. The shares cover each phase up to its 90% mark, or all of it where the tail is under a tenth.

| Limit | How it is counted |
|---|---|
| Fill, 24 s | 12M writes at [97 CPU-µs](roofline.md#measured-at-701e90c) on the 48 storage cores. The links would need 12 s. |
| Read, 2 ms; write, 7 ms | One round trip; three round trips and a sync of 1 ms |
| Move, 5 s | Each of four destination leaders sends its quarter of 3.5 GB twice, at 330 MB/s |
| List, 16 s | 4M pods are 5.2 GB when compressed, through one gateway's link |
| Storm, 47 s | The generator puts all three watches of all pods on one gateway, which receives 15.6 GB. The six links together would need 41 s for all 62M listed objects. |

## Before the changes: c4c41af3

Six gateway machines of 8 cores, six coordinators of 2 and 12 storage machines of 4. The hosts withheld 2.6 cores. No request failed, and the check found no violation.

| Phase | Took | Limit | Half; 90%; last | Role: computing, sending, clients, disk, waiting, in % | Waits, mean ms | Why the last were last |
|---|---|---|---|---|---|---|
| Fill of 12M objects | 83 s | 24 s | Generators: 81; 83; 83 s | Storage 22, 43, 0, 1, 34. Gateways 8, 8, 10, 0, 74. | Commit 12, sequencer 4.6, queue 3.4 | No tail. The loaders keep a fixed number of writes open. |
| A read at the reference load | p50 12 ms | 2 ms | p99 37 ms | Gateways 13, 21, 27, 0, 40. Coordinators 7, 50, 0, 0, 42. | **Sequencer 6.6**, beside it the replica 3.9; queue 1.1 | Waiting for others: a coordinator's forwarders took 0.86 of its 2 cores |
| A write | p50 20 ms | 7 ms | p99 43 ms | Storage 13, 28, 0, 1, 57 | Queue 3.8, sequencer 4.2, commit 4.1, of which the sync is 0.9 | The same |
| Move of leases and events | 53 s | 5 s | 21 moves: 12; 47; 53 s | Storage 26, 36, 0, 1, 38 | Commit 9.8, sequencer 7.9, queue 6.9. Each large copy ran at 17 to 32 MB/s. | More work: the largest range took 28 s, and began only when its destination was free |
| List of 4M pods | 79 s | 16 s | Pages: p50 94 ms, p99 188 | Gateways 15, 21, 27, 0, 38 | First byte 16. **The other 78 are one TLS stream**, whose thread decompresses, encrypts and sends. | One client |
| Storm | 330 s | 47 s | Watches: 0.2; 107; 330 s. Generators: 126; 330; 330 s. | Gateways 18, 28, 26, 0, 27. Storage 21, 31, 0, 1, 47. | A scan: **admission 968, window 122**, replica 23, read 2.2 | More work, and waiting for each other: the three lists of all pods share one gateway, whose window stayed at its minimum |

No phase kept its machines busy, so each needed a change of coordination first:

1. The storm waits for its own congestion control, which took jitter for a full link.
2. The list is bound by one thread.
3. Requests wait for the coordinators, whose cost is packets.
4. A shard takes part in one move at a time, and each is slow.

The figures of the first gateway's own counters were not fetched, so the cause of the storm was confirmed on the other five.

## After the changes: a60fa947

The same layout on other machines. **Their hosts withheld 6.2 cores instead of 2.6, so the tables are no controlled comparison.** No request failed, and the check found no violation.
The last column has [the hour](full-size-runs.md#the-full-runs) on 30923bdc, with 24 storage machines and coordinators of 4 cores.

| Phase | Took | Limit | Half; 90%; last | Role: computing, sending, clients, disk, waiting, in % | Waits, mean ms | Why the last were last | In the hour |
|---|---|---|---|---|---|---|---|
| Fill | 117 s | 24 s | Generators: 110; 117; 117 s | Storage 17, 35, 0, 1, 47 | Commit 13, sequencer 5.8, queue 5.9 | No tail | 90 s |
| A read | p50 16 ms | 2 ms | p99 93 ms | Gateways 13, 16, 28, 0, 44. Coordinators 8, 45, 0, 1, 46. | Sequencer 5.8, beside it the replica 5.0; queue 2.1 | A slower machine: one lost 2 cores | p50 11 |
| A write | p50 31 ms | 7 ms | p99 160 ms | Storage 11, 23, 0, 1, 64 | Queue 7.5, sequencer 4.7, commit 9.1 | The same | p50 24 |
| Move | 65 s | 5 s | Leases 17 s, events 47; single moves were not recorded | Storage 23, 29, 0, 2, 46 | Commit 12 | As before | 51 s |
| List | 73 s | 16 s | Pages: p50 73 ms, p99 340 | Gateways 14, 16, 27, 0, 43 | First byte 24 | One client | 33 to 37 s |
| Storm | 191 s | 47 s | Watches: 0.3; 70; 191 s. Generators: 88; 191; 191 s. | Gateways 20, 26, 27, 0, 27. Storage 20, 26, 0, 1, 52. | A scan: admission 529, window 48, replica 25. **A read: queue 27.** | More work: the gateways with the watches of all pods and all events | 147 s |

The storm's queue of 27 ms showed a fault of one change. The [tick that lengthens](packet-budget.md) behind saturated coordinators also lengthened behind a gateway's own lists, and behind withheld CPU, where it only adds a wait.
The gateways made 9,600 socket writes a second instead of 31,000. 261c917f limits the interval to 0.8 ms for each client of the sequencer. With 0.6 and 0.7, the simulated saturated coordinators had a read p99 of 72 and 70 ms, above their test's limit of 60.

A storm on the same machines with 261c917f had, in its first 68 s, a queue of 7.5 ms and a median of 43 for reads and 57 for writes, against 58 and 69. That is one run each, and the hosts withheld 5.0 cores.
Its load ended after 70 s, so its total of 112 s is not comparable. The median read is still twice that of the first table's storm, whose lists were slower.

## What stands in the way

No phase is within twice its limit. The list in the hour comes closest, at 2.1 to 2.3 times.

| Phase | Obstacle | Measurement | Next step |
|---|---|---|---|
| Reads and writes | Each waits for a tick and for a majority of the coordinators, often twice. Withheld CPU sets the p99. | The sequencer takes 4 to 6.6 ms of a read, where one round trip takes 2 to 3 | A read that [needs no write-back](jitter.md#not-kept) |
| Cores | Packets and syncs that few requests share | Sending exceeds computing in every role, at the steady reference load | Fewer, larger storage nodes; gateways that serve a group of shards |
| List | One TLS stream carries about 200 MB/s on these machines | 78 of a page's 94 ms | Decompress on other threads than the one that encrypts |
| Storm | The gateway with the widest watches fetches each list and replay separately, and each of 8,000 pages needs a read of the sequencer | Its generator ends after 183 s, and four others after 79 to 94 | Share the scans and replays of one range in a gateway |
| Move | The destination applies about [50 MB/s](move-throttle.md), and a shard takes one move at a time | Storage machines wait 38 to 46% of the time | Ingest sorted files |
