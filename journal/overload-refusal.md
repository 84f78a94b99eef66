# Refuse the excess of an overload

## Problem

Past its capacity, the cluster should complete 90% of that capacity, refuse the rest within a second, and be within the SLO 5 s after the load has fallen.
`scripts/measure_overload.py` showed two different failures at 91f6ae7a.

- **Storage nodes are the limit (D36, D37).** Each gateway kept 1,024 writes of a shard in flight. Their calls timed out and were copied, and a late reply or the reply to a copy
  hid the delay from the window. Reads got only what the writes left. Nothing was refused until memory ran out, so requests waited for up to 20 s and then had an unknown outcome.
- **A gateway is the limit (D39).** Its workers read only as much as they answered. Throughput stayed high, but the backlog was in the sockets, where nothing can be refused or overtake.
  Watches fell 10 to 18 s behind.

Only the first is addressed. A queue for the second was built and [removed](#the-gateways-call-queue-was-removed).

## The mechanism

| Part | Rule |
|---|---|
| `flowcontrol.RequestQueue` | Each flow is served in order. A backlog of 1.5 s of work that has not shrunk during 1.5 s of service is an overload. The queue then refuses a request that would wait 250 ms, or has waited 600 ms. While its replica [loads its cache](bugs/N781-cold-start-refuses-requests.md), the backlog must first be 8 s old. |
| `frontend.refusedFlows` | For 50 to 100 ms, the workers repeat a refusal of a shard's queue, before they compress the value. |
| `shardclient.adjustWindow` | The window follows an operation's whole latency, with its retries and copies, down to 64. |

The refusal is etcd's `too many requests`, which clientv3 does not repeat. It is given only for a request that no shard has received, and the generator and the simulation check that.

## Real processes

The rows "After" had the gateway's call queue. One CPU for the confined nodes, 100,000 objects, `--memory-limit 2GiB`. Each figure is one run on a shared machine whose speed varied by 20% or more within a minute.
The capacity is the rate of successes during 8 s with 4,000 open requests. "Never" is over 9 s.

| Limit | Build | Load | Goodput | Read p99, s | Slowest refusal after second 5, s | Unknown outcomes | Recovery, s |
|---|---|---|---|---|---|---|---|
| Three storage nodes, `--cache-size 4MiB` | Before | 2 times for 20 s | 27% | 18 | 0.4 | Yes | Never |
| | Before | 4 times for 20 s | 17% | 20 | 22 | Yes | Never |
| | After | 2 times for 20 s | 81% | 2.3 | 5.2 | No | 1 |
| | After | 4 times for 20 s | 83% | 2.1 | 4.4 | No | 4 |
| | After | 2 times for 60 s | 69% | 2.3 | 4.1 | No | 3 |
| | After | 4 times for 60 s | 80% | 2.1 | 6.2 | No | 3 |
| One gateway | Before | 2 times for 20 s | 128% | 8.1 | None; the generator reached 200,000 open requests | No | Never |
| | Before | 4 times for 20 s | 127% | 9.1 | The same | No | Never |
| | After | 2 times for 20 s | 63% | 1.1 | 3.3 | No | 6 |
| | After | 4 times for 20 s | 44% | 4.8 | 7.1; the generator reached its limit | No | 8 |
| | After | 6 times for 20 s | 38% | 4.8 | 9.2; the same | No | Never |

The rows of 60 s precede the limit of full reads and the allowance for a distant leader. The gateway's capacity was 41,700 requests/s before and 48,300 after, and in both its watches fell behind.
Earlier builds, offered multiples of 41,300, completed 75 to 80% at two times and 42 to 56% at four. They refused within 1.0 and 1.6 s, and recovered in 1 to 4 s.
The former goodput depends on the generator, which drops the arrivals above its limit, and on watches that got less than half of their events.

No run had a wrong answer. At 0.8 times the gateway's capacity nothing was refused. At 35,000 requests/s on four cores, two alternating pairs took 3.2 and 3.1 cores before, and 3.1 twice after.
Read p99 was 18 and 29 ms before, and 17 and 27 after; write p99 was 28 and 40 ms before, and 26 and 42 after.

## The gateway's call queue was removed

Three designs ran on an otherwise idle machine of 32 cores, four clusters at a time, each with its gateway on one CPU.

- **A** (f3e0d5b7 to b09adda7): a worker empties its sockets, starts about 4,000 calls, and keeps the rest in a `RequestQueue`, which refuses an overload.
- **B** (kept): no such queue. A turn reads each socket once, and starts all that it has read.
- **C** (an experiment on A): the queue refuses nothing, and the worker stops reading while it holds about 8,000 calls.

| Load | Figure | A | B | C |
|---|---|---|---|---|
| 2 times the capacity for 60 s | Requests/s | 43,200, 46,600 | 60,500, 73,700 | 51,300, 60,100 |
| | Goodput | 65%, 121%* | 115%, 155%* | 90%, 121%* |
| | Read p99, s | 1.4, 1.7 | 15, 20 | 19, 20 |
| | Watch p99, s | 37, 38 | 35, 51 | 45, 46 |
| 4 times for 60 s | Requests/s | 34,600, 35,500 | 65,400, 72,700 | 51,500, 58,600 |
| | Goodput | 52%, 55% | 102%, 108% | 78%, 93% |
| | Read p99, s | 4.6, 6.3 | 18, 19 | 21, 21 |
| 600 open requests | Requests/s | 32,700, 36,500 | 32,400 to 36,000 | 32,900 to 35,700 |
| 5,000 open requests | Requests/s | 53,300, 57,900 | 53,100 to 58,700 | 53,100 to 60,300 |
| | Watch p99, s | 8.3, 8.4 | 0.45 to 2.2 | 7.3 to 8.1 |
| The same, beside 24 busy processes | Requests/s | 7,600, 9,000 | 7,500 to 8,800 | 7,300 to 8,400 |
| | Refusals in 24 s | 2,734, 5,821 | 0, 0, 0 | 0, 0, 4,392 |

\* The first run on that machine measured a capacity of about 40,000 requests/s, and the later ones 61,000 to 68,000. It thus offered less than twice the real capacity.

**B wins.** Its completed work does not fall as the load rises, and API servers, whose concurrency is bounded, get no errors and fresher watches.
It costs the latency of unbounded clients: the generator dropped its arrivals above 200,000 open requests, and one write timed out. No design recovered within 9 s.
The guess that a bounded queue would combine both advantages was wrong: C was as slow as B for requests, and as slow as A for watches.

After the code's removal, the gateway completed 69,100 requests/s at twice a capacity of 38,500, and 66,800 (115%) at four times 58,200.
Beside 24 and 60 busy processes, with 5,000 open requests, it completed 5,000 and 2,300 requests/s and refused none in four runs, as did 91f6ae7a.

### Storage nodes on the same machine

The three nodes share one CPU and have `--cache-size 4MiB`. Each surge lasts 60 s, and each cell has two runs.

| Build | Load | Goodput | Reads/s | Writes/s | Slowest refusal, s | Recovery, s |
|---|---|---|---|---|---|---|
| B and C | 2 times | 90%, 79% | 18,400, 22,600 | 3,400, 6,900 | 4.8, 4.9 | 1, 6 |
| | 4 times | 85%, 102% | 27,800, 34,200 | 3,400, 4,700 | 3.8, 3.6 | Never |
| No call queue, and the fix of [N890](bugs/N890-slow-commits-narrow-the-window.md) without that of N892 | 2 times | 82%, 63% | 13,700, 11,200 | 4,900, 5,000 | 11.5, 5.4 | 3, 2 |
| | 4 times | 56%, 59% | 9,300, 12,000 | 6,200, 6,300 | 4.8, 4.9 | 3, 7 |

In the later build, writes took the time of reads. The likely cause is that their window stays at 1,024, but it was not recorded.

### Where the missing goodput goes

These runs have the fixes of N892 and N893. Other work kept the machine busy: after the last surge, the same cluster's capacity was 21,300 requests/s instead of 31,500.

| Build | Load | Goodput | Reads/s | Writes/s | Slowest refusal, s | Recovery, s |
|---|---|---|---|---|---|---|
| 25960d19 | Capacity | | 24,600 | 4,100 | | |
| | 2 times for 60 s | 56% | 10,300 | 5,100 | 4.8 | Never |
| | 4 times for 60 s | 47% | 9,000 | 4,700 | 11.4 | Never |
| With the fixes of N781 and N970 | Capacity | | 26,900 | 4,600 | | |
| | 2 times for 25 s | 78% | 15,700 | 7,400 | 7.4 | 5 |

At two times, the first build's last failure came within 2 s of the surge's end, but its latency stayed above the limit. At four times, its watches fell 42 s behind and the generator reached its limit of open requests.

| Share of the storage nodes' CPU time, in the last two rows | At the capacity | At two times |
|---|---|---|
| Reading cache misses | 39% | 21% |
| Applying writes | 22% | 36% |
| Scans | 1% | 5% |

**The mix changes, and little work is wasted.** Reads and writes have separate queues, so 4% of the refusals hit writes, which are 14% of the load. Writes then run at 1.6 times their rate at the capacity, and lists,
which are never refused, at twice. A write is applied on three replicas and costs several reads, but goodput counts both as one. The refusals at about 3 s match the longer wait of a flow of up to four requests.

No fix was built. Refusing writes in proportion to reads would raise the figure, but let a flood of reads refuse the updates of leases.

With syncs of 300 ms and 3,000 writes/s offered for 25 s, 25960d19 completed 46,927 writes, and the fix of N781 46,924, each within 1.5 s. With a round trip of 300 ms between storage nodes, the last
pair of runs completed 54,232 of 60,000 on 25960d19, and 54,306 with both fixes. Five earlier runs on a busier machine completed 47,700 and 60,000 on 25960d19, and 45,500 to 52,900 with the fix of N781.

## What stood in the way of 90% with the call queue

- **A refusal costs a gateway 1.6 to 2.3 µs, and an answer about 24.** Reading its sockets took 27 to 38% of the CPU at four times the capacity, and the kernel's receive alone 9%.
  A gateway that does not read keeps its throughput, but can refuse nothing. So **the prompt refusal costs goodput where a gateway is the limit.**
- **Lists are not refused,** so they ran at two to four times their share. With their rate held constant, one run at four times completed 30,200 requests/s instead of 22,500.
  A list that follows the refusals of its type would let one namespace's flood refuse the lists of all others.
- **Late refusals.** The backlog of the first 1.5 s is refused when the overload is recognized. The slowest later refusals were not traced; an overload that ends and begins again would explain them.
  The generator records only the slowest of each second.

## What failed

| Attempt | Result |
|---|---|
| Refusal only on arrival | A heavy flow served its first backlog at its fair share, for up to 19 s. |
| A worker reads for 50 ms, or for two thirds of its time, before it starts calls | Some socket was always full again, and turns outlasted the detector's intervals: 66% and 27% goodput, with refusals after 4 to 10 s. |
| Up to 16 reads of every socket in a turn | When the machine slowed down, reading took the answers' time: 16% goodput. The call queue then ended its passes after 64 full reads. |
| An overload needs a growing queue | The limit of memory kept the queue constant at several seconds. |
| An overload needs 2,048 queued requests | With 20 gateways that was 20 s of work, in simulated time. |
| Equal turns for each connection and type | Hundreds of small types left pods and leases about 1% of their requests. With longer turns for a busy type they got 10 to 13%. |
| A window that changes by a whole step for each reply | It oscillated between 64 and 1,000, and light flows timed out. |
| A target of 200 ms at all times | A shard whose latency rose to 500 ms was refused at half its capacity. |
| One timeout for all queued requests | `TestHeavyClientsHarmNoOther` had its ordinary update of 100 KB refused. Large values are now exempt, and a flow of up to four requests waits longer. |
| Starting 2,000, 4,000 or 6,000 calls in a turn | 63, 80 and 83% goodput at twice the capacity. The last refused after up to 1.4 s. |

## Not done

- Newest-first order remains for the backlog of an outage, as `TestNewOperationsOvertakeTheBacklogOfAnOutage` requires. The retry budget, `retryingCount` and the separate window of reads remain too.
  One window for reads and writes was not built. It would keep their ratio, but let a slow disk refuse reads.
- A cancellation does not remove a call from a shard's queue.
- No run above had separate machines or kube-apiserver.

## A mechanism that no seed reached

With a fixed minimum of 256 queued requests, no seed served an outage's backlog from its newest request, which `TestSeedsReachMechanismsOfLargeClusters` reported. The minimum is now a quarter of the initial window, and so 1 in seeds with a window of 4.
The thresholds of an overload are still fixed, so ordinary seeds rarely reach a refusal.
