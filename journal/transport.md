# The transport and the loop's driver

## Problem

A point read crosses the network between nodes several times: gateway to leader, leader to the sequencer members, and
leader to followers. The cost of a hop is mostly system calls and thread wake-ups, not bytes. The driver must keep both
low when a node is nearly idle, and amortize them when it is busy.

All figures come from one shared 32-core AMD EPYC VM that ran other builds and tests at the time.

## One write per peer per batch

`Send` encodes into a buffer per peer. At the end of a batch the loop makes one non-blocking write. What the kernel does
not take, and any batch above 256 KiB, goes to a goroutine that exists only while there is a backlog. Under TLS the
records of a batch are gathered and leave in one write too. gRPC streams were not built for this hop: they need a writer
goroutine per connection, which is a wake-up per batch.

A reader copies each run of whole frames once, into a slice of exactly that size, because decoded messages alias their
input. Reading straight into large shared chunks would save that copy, but one retained entry would keep a whole chunk
alive. Frames larger than the read buffer are read in place.

## Who runs the loop

The plan was one goroutine that readers wake. The alternative lets a reader or a background worker run one batch itself
when the loop is idle. `BenchmarkCall` (`GOGC=400`, `-cpu 4`, three alternating runs, load average 9) gives CPU-µs for a
request and its reply, both ends together:

| Link, calls in flight, size | Reader wakes the loop | Reader runs the batch |
|---|---|---|
| TCP, 1, 64 B | 102, 111, 110 | 23.6, 23.1, 24.0 |
| TCP, 16, 64 B | 10.7, 12.6, 13.0 | 2.7, 2.7, 3.2 |
| TCP, 256, 64 B | 2.0, 3.1, 2.8 | 1.6, 1.6, 1.9 |
| TCP, 256, 1.5 KB | 6.8, 6.4, 6.6 | 4.1, 4.5, 4.4 |
| TLS, 1, 64 B | 101, 133, 120 | 25.4, 25.8, 25.4 |
| TLS, 256, 1.5 KB | 8.8, 12.0, 11.4 | 13.4, 13.0, 12.6 |

The factor of four was misleading. Both ends of that benchmark share a process, so with inline batches one thread can
play both and never sleeps. A `kshard dev` cluster of 7 processes (`GOMAXPROCS=4`, `kshard-bench run` at 6,000 reads/s
and 1,000 writes/s for 4 s, load average about 40) showed much less:

| | Wake the loop | Run inline |
|---|---|---|
| Server cores | 5.12, 4.58, 4.09 | 4.98, 5.00, 4.11 |
| Read p50, ms | 3.75, 3.92, 5.11 | 3.74, 3.05, 4.39 |
| Write p50, ms | 5.64, 6.68, 7.70 | 6.03, 5.18, 6.59 |

There is no CPU gain, and latency is lower in two pairs of three. A likely cause is that below saturation a cheaper batch
just means more and smaller batches. Inline batches stay, for latency. A goroutine runs one batch and hands any further
work to the loop's own goroutine, so no connection goes unread under load. `Post` never runs inline, since its caller may
hold locks.

## Raw system calls

A profile of a coordinator under load had 16% of its samples in `runtime.entersyscallWakeSysmon`: each ordinary system
call after an idle moment wakes the runtime's monitor thread. The sockets are non-blocking, so reads and direct writes now
use `RawSyscall`. Same cluster and load, alternating, load average about 70:

| | `net.Conn` | `RawSyscall` |
|---|---|---|
| CPU of the three coordinators over the run, in 10 ms ticks | 229, 255, 283 | 141, 196, 173 |
| Server cores | 2.84, 3.29, 3.63 | 2.45, 3.20, 3.36 |
| Read p50, ms | 11.99, 6.75, 6.85 | 8.45, 5.34, 5.08 |

## Dead peers

TCP keep-alive and retransmission take many seconds to notice a partition, and after a long one the retransmission timer
delays recovery further. Periodic pings would cost traffic on every idle connection of a large cluster. Instead:

- A node that has received messages and sent nothing sends an empty frame at its next check, every 200 ms.
- A node that has sent messages and received nothing for six checks closes the connection.
- A dial times out after 1 s and the backoff is at most 100 ms, which bounds the wait after a partition heals.

The checks run off the loop, so a long batch does not look like a failure. They are counted rather than timed, so a node
that was paused does not suspect all its peers when it resumes. The price is that a link with a round trip near one
second does not work.

Those were the first limits. [congestion.md](congestion.md) has the longer ones that replaced them, and the reason.

## Not tried

- A minimum interval between batches. The cluster above spent 350 to 730 CPU-µs per operation at 7,000 operations/s,
  against about 1 µs per message in full batches, so pacing is the largest remaining gain at moderate load.
- Skipping the read that ends in `EAGAIN` after a short read. With edge-triggered polling it can miss a FIN that arrives
  together with the data, which would delay failover.
