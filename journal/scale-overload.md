# Bound the work that an overload creates

## Problem

The peak load had run for 15 minutes without an error. I killed and restarted all nodes with the balancer off, which also
stops the spreading of leaders, and applied the same load. It collapsed in the first second and stayed collapsed: of 19
million requests 2.3 million failed, and reads took 1.2 s at the median. No answer was wrong. A second run did the same.

Nine of the twelve storage machines were at their usual load. The three that shared three shards sent 145,000 to 487,000
messages a second instead of 20,000, and two of those shards had no leader that answered. Each gateway held over 100,000
requests and retried every refused one up to ten times a second. Refusing them took the leaders' whole loop.

The trigger was probably cold caches on a machine that led more than one shard. I saw two leaders on one machine
afterwards; the commit that fixes this says three, which I had not observed.

## Options

| Option | Verdict |
|---|---|
| Longer backoff | Retries still grow with the backlog, and every failover gets slower. Not run. |
| Fail requests early | API servers retry reads themselves, and a failover would show as errors. Not run. |
| At most 1,024 active operations per gateway and shard, the rest in a queue (kept) | Retries are bounded at about 10,000 a second per gateway and shard. A dead shard delays only its own queue. |

The next run, with the window, had no error. It also had the balancer on and warmer caches, so it does not isolate the
window. The failure run in [earlier-figures.md](earlier-figures.md#separate-machines) and `TestBacklogDoesNotMultiplyRetries` cover the backlog.

The window caps one gateway at 1,024 operations per latency for one shard: 50,000 a second at 20 ms.

## A window that widens

That cap also limited a healthy shard's recovery from a short stall, with cores idle. The window now grows by one with
each reply within 100 ms, up to 16,384, and shrinks by one with each slower reply. It returns to 1,024 when the leader is
silent or 256 operations are being retried. In simulated time one gateway holds 50,000 reads/s at 50 ms, where the fixed
window allows 20,000. It was not measured alone on real processes.

## The backlog after an outage

After 12 s without the busiest shard, its backlog took 48 s more to clear. I repeated that on one machine, with 15,000
writes/s and 30,000 reads/s on one shard, 4 gateways, and 1.25 ms added to each message between nodes.

The restarted shard took 70,000 operations/s at most, 1.5 times the load. Its apply thread was on a CPU for 56% of the time on the
overloaded machine, and 55 to 60% of that was cache misses, one after the other. The same work on a slower machine leaves
little spare capacity, and a queue in order then delays everybody: at 1.25 times the load, 12 s of backlog last 48 s.
Cancelled calls were not the cause, since the generator's timeout of 34 s exceeds the gateway's 20 s.

| Option | Verdict |
|---|---|
| Drop cancelled calls from the queue | Would not have changed this run, and costs an allocation per call. Drafted and removed. |
| Read an entry's uncached keys in parallel | Kept; see the last section. |
| Newest first | Closed-loop clients leave no spare capacity, and would starve the backlog until it times out. |
| Newest first once the oldest has waited 1 s, and the oldest with one admission in 16 (kept) | A failover keeps its order. More of the backlog may time out than in order. |

In simulated time, at 1.25 times the load, no request that starts 1 s or more after the recovery takes over 0.41 s
(`TestNewOperationsOvertakeTheBacklogOfAnOutage`).

On real processes, for the requests sent 3 to 8 s after the restart, alternately, with the load average in brackets. The
nodes needed up to 3 s to answer, and in several runs the shard could not even hold the load. The new build also has the
window that widens.

| Build | Read p50, ms | Read p99, ms | Failed requests in the whole run |
|---|---|---|---|
| In order | 5,100 (40), 5,570 (51), 1,132 (27) | 5,906, 6,140, 2,584 | 555,000, 547,000, 459,000 |
| Newest first | 1,468 (49), 18 (42), 193 (32) | 5,335, 667, 1,686 | 598,000, 380,000, 497,000 |

## Prefetch on a cold shard

A replica with feeds now reads the uncached keys of an entry of 128 or more writes on four goroutines before it applies the entry.
Conditional writes per second in the first 4 s after a restart, with one shard, 1M objects, 1,024 writers and a warm page cache, alternately:

| | Without | With |
|---|---|---|
| Cores shared with a simulation | 16,388, 18,671, 14,729 | 18,238, 18,119, 22,872 |
| Own cores | 22,487, 20,813, 16,229 | 28,171, 33,099, 28,100 |
