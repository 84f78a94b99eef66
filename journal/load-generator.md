# The load generator

## Problem

The reference load is 175,000 requests and 125,000 watch deliveries a second over up to 10,000 connections. grpc-go's client was measured earlier at 34 to 200 CPU-µs a call, which is 6 to 35 cores: as much as the server under test.

## Decisions

- **Own HTTP/2 client** on `http2.Framer` and hpack, with protowire codecs that alias the read buffer. Responses are callbacks on the reader goroutine, so a request needs no goroutine, channel or timer. One sweep every 200 ms enforces all deadlines. I did not build a grpc-go variant; the comparison is with the earlier figure.
- **Keys are slots.** A key contains its slot number and sorts by it, so state is an array and a key range is an integer interval. The price is a fixed key universe: creates and namespace churn reuse names, and never make the store's set of distinct keys grow without bound.
- **Values are a header and a slice of a fixed corpus.** Producing one is a copy, and verifying it a `memcmp`. The first corpus compressed 4.7 times with DEFLATE; more random identifiers brought it between 3 and 4.
- **The scheduler sleeps in select(2)**, because an idle Go runtime rounds timers to a millisecond. I did not measure the two against each other.
- **Snapshots use small unpinned ranges.** A paged list of a whole type makes etcd count the rest for each page, and a pinned one can expire under another process's compaction.

## Measurements

One run each on the shared 32-core VM, point reads of 3 KB. "Null" is a throwaway server on a bare framer.

| Server | Connections | Reads/s | Generator cores | CPU-µs a read | Read p99 |
|---|---|---|---|---|---|
| null, closed loop | 8 | 395,000 | 3.78 of 4 | 9.6 | 5.1 ms |
| null | 8 | 50,000 | 1.90 | 38 | 1.6 ms |
| null | 8 | 150,000 | 2.56 | 17 | 2.6 ms |
| null | 160 | 50,000 | 2.61 | 52 | 1.9 ms |
| null | 160 | 150,000 | 3.24 | 22 | 15 ms |
| null | 10,020 | 50,000 | 3.02 | 60 | 25 ms |
| null | 10,020 | 148,000 | 3.77 | 25 | 730 ms |
| etcd 3.7.4, closed loop | 24 | 28,000 and 33,000 | 1.66 and 1.86 of 3 | 59 and 57 | |
| the same, deferred PING acknowledgements | 24 | 37,000 and 32,000 | 1.59 and 1.53 | 42 and 48 | |

I expected about 10 µs everywhere. That holds only with full batches. Against etcd, 55% of the profile was in the kernel: `write` (27%, which on loopback includes the peer's receive path), `read` and thread wake-ups. Below saturation the cost per request is mostly wake-ups, and it falls as the rate rises.

grpc-go servers send a PING after receiving data, to estimate bandwidth, and each acknowledgement was one more `write`. Letting it leave with the next frame gave the gain in the last row. The runs were not alternated. It also lowers the number of PINGs that the server handles, compared with real clients.

Not measured: writes and watch deliveries at the full rates, since etcd on 5 cores reached only 6,500 writes/s (0.73 generator cores) and was run at 34,000 deliveries/s (0.52 cores).

## Polling workers

At the reference load over 4,800 connections, the generator took about as many cores as the cluster, 11, and stalled for up to 120 ms about every 20 s.
A collection with the new client still takes 100 CPU-ms, mostly for the state of the connections, and the old one had two goroutines and a buffer for each besides.
The checker runs after the load, so it was not the cause.

| Change | Why | Its own effect |
|---|---|---|
| A few workers poll all sockets, and sleep 0.2 ms between passes while they are busy | No wake-up, hand-off or `read` that returns EAGAIN | 7.2 cores. The old generator was not run beside it. |
| Pages are checked field by field as they arrive | A page of 15 MB would hold its worker for several milliseconds, and was copied once more | Not isolated |
| Untouched ballast of 4 KiB for each request per second; a short sleep keeps its processor | A collection about every 15 s, and no wait for a processor during one | Scheduling lag at p99 in a storm fell from 3.1 and 4.9 to 2.05 ms, and socket lag from 10.7 to 4.4. The host also withheld 0.1 instead of 1 core. |
| The script keeps the history in `/dev/shm` | It takes 16 MB/s, which shared a disk with the cluster's fsyncs | Not isolated |

The socket lag is new. It charges each socket of a pass with the time from the previous poll to the end of that pass, so it is an upper bound. In the same run,
an idle process on the generator's CPUs overslept by 1.3 ms or more for 1% of the time before the storm, and by 3.3 ms during it. That is the floor on that host.

With 12 workers on a quieter host, beside a list of pods, it took 7.4 cores. At p99 the scheduling lag was 1.2 ms and the socket lag 2.1, and neither exceeded 23 ms.

*A mistake:* at first a worker slept after each read of 128 KiB too, which would have limited one connection to about 300 MB/s.

## The rolling restart

The storm forces every watch to relist, and the restart lets every watch resume. The brief's case has both at once, and the store decides which.

| Option | Decision |
|---|---|
| Kubernetes's periodic compaction with a short retention | Rejected without a run. The retention must exceed the slowest relist, which took 109 s, or the relists expire too. The servers would be absent for minutes. |
| `StormAwaitsExpiry` for half of the watches | Rejected without a run. They would expire before the load, so the compaction would not compete with the lists. |
| One Compact in the middle of the rollout, with `min_retention` at 5 s | Chosen. No later compaction can expire a relist, so the retention only sets how long the servers are absent: about 16 s. |

kshard resumes a watch from a compacted revision if its range has not changed, so the generator first writes to each range of the first ten servers.
The groups follow the store's answers. With 3,000 watches and 1% of the rates, 1,584 expired on v0.6.0 with 40,000 objects, and 1,524 and 1,527 on 238801ee with 150,000.

The report has a record for each watch. Percentiles over watches hide the work: in the full storm, half are current after 0.5 s and the last after 139.
The breakdown therefore also weights the lists by their objects.

## Failures

- Against etcd, a restart scenario reported progress 31831 on a watch at 31848. The likely cause is that etcd queues created responses and progress responses separately, so the first can overtake an older broadcast; I did not confirm it. A watch created while a progress request is unanswered now ignores broadcasts until the next request.
- Socket errors contain port numbers, which filled the report's table of 50 distinct errors during one kill. They are now stripped.
