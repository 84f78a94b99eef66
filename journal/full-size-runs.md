# The three full-size runs on separate machines

State: prepared and rehearsed at a small size. None has run. All sizes below are computed, not measured.
`scripts/cluster/prepare_run.py` has the layouts, and [its README](../scripts/cluster/README.md#the-full-size-runs) the steps.

## The questions

1. **Does the documented deployment hold the reference load for an hour,** with TLS and default settings, real API servers and a continuous backup, through a
   move of events and leases, lists of 4M pods, a storm and a power cut? One machine lacks the disk for 30 minutes of history.
2. **Does it hold four times that load for ten minutes,** with 50M objects and 30,000 watches, on at most 4.5 times the cores? That is more than one machine's 32 cores.
3. **Do 1,000 nodes hold the reference load over a real network,** before the loss of a zone and from 5 s after its loss and its return? On one machine they saturate at 7,000 operations/s.

## The smallest fleets

A machine has 4 GiB of memory a core, at most 8 cores, and 32 GiB of disk, of which the data can use 24. Below 30% free, kshard discards history early, which
would void the default retention. Less 2 GB of log, a storage machine thus holds 16 GB. A replica stores 1.3 KB for each object and retained write.

| | 1. `hour` | 2. `headroom` | 3. `many-nodes` |
|---|---|---|---|
| Objects and history of one zone, GB | 16 + 68 (35 minutes) | 65 + 80 (10 minutes) | 16 + 10 (5 minutes) |
| Gateway machines, with the generators | 6 of 8 cores | 21 of 8 | 15 of 8, with 5 or 6 gateways each |
| Coordinators | 6 of 2 | 6 of 4 | 6 of 4 |
| Storage machines | 24 of 4 | 36 of 4 | 24 of 8, with 38 or 39 nodes each |
| Shards | 16, and 8 for the move | 48 | 305 |
| Object store for the backup | 5 of 2 | | |
| Machines; cores | 41; 166 | 63; 336 | 45; 336 |
| Minutes, with the start, the fill and the check | 95 | 40 | 30 |
| Core-hours | 263 | 224 | 168 |

That is 655 core-hours. One piece of work may use 1,000 and the project 6,000, so one failed run can be repeated, but not all three.

- **Disk sets the storage machines of runs 1 and 2.** Even shards would need 18 and 30. The move takes events and leases off some machines and spreads them
  over all, so the fullest holds a fifth of the history, and 2 GB of objects: 15.6 GB. That leaves almost no margin. The result has each role's fullest disk.
- **Events and leases move to eight new shards, not one.** Their 35 minutes of history are 41 GB a replica, which no machine holds. They move in the third minute.
- **A generator records 53 bytes for each request and event,** 57 GB in the hour, or 10 GB on each of six machines. Each list of 4M pods adds 212 MB, so there are only three. Run 2 keeps the 30,000 operations/s a machine.
- **The backup writes about 75 GB in the hour:** 45 GB of changes and five bases of 6 GB. That excludes a file location, so SeaweedFS joins five disks.
- **The cores of run 3 are a guess.** 305 shards and 80 gateways share few packets, so the load is about 500,000 messages/s. At 16,000 a core, sent and received, that is 60 cores
  before any other work.

## First attempts

The questions are the same, but for minutes: does each layout form, fill and carry its load at all, and what fails first? Less history needs fewer disks, so
`short-hour` has 12 storage machines and one for the backup (110 cores), and `short-headroom` has 24 (288 cores). `many-nodes` keeps its fleet. The estimate for all three is 220 core-hours.

## What the runs do not show

- The storm makes all watches relist. Their revisions have not expired, which only [`TestExpiredWatchesRelist`](earlier-figures.md#expired-watches) stages.
- The part of a disk that loses unsynced writes in a power cut has only 8 GiB. With the data outside it, the cut ends the processes without closing their connections, but the page cache survives.
- The zone is lost by SIGKILL, so peers get resets. Each gateway machine has gateways of all three zones, because a generator's traffic to another machine would cost more than kshard's own.
- The API servers use another key prefix than the generators, and one client each. They show wrong answers and failures, and add no load worth counting.

## Rehearsals

`scripts/cluster/rehearse.sh` ran each on 3 cores, with 20,000 objects, 700 operations/s and 14 to 24 nodes. No check found a violation or a wrong answer.
The zone's loss failed three of the generators' writes, on the killed gateways, and one request of each API server.

With equal ports on all its machines, SeaweedFS created every volume on the first one's disk, while its status listed them on all. With other ports, 12 volumes were on three disks.
