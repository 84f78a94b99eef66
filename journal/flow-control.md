# One flow control

## The problem

Checks of v0.2.0 on real processes found that one client could end or starve others, and that one limit gave a wrong result.
Each path had its own limiter, fair at best between connections, and an API server puts all its users on one. The limits of a
gateway added up to more than twice its memory.

Unless stated, figures are single runs with `--memory-limit 1GiB` on a 32-core VM at a load average of 40 to 150.

| Case | v0.2.0 | Now | The change that did it |
|---|---|---|---|
| 100 ConfigMaps of 1 MB, `limit=90`, 512 MiB, kube-apiserver 1.34 | `remainingItemCount` -55; refused without a limit | 10; served | Responses in parts |
| A page of 100 beside 16 slow WatchList clients, 512 MiB, 1.37 | 1.3 to 7.8 s | 82 to 132 ms; up to 1.6 s beside the whole end-to-end suite | Memory by kind of list |
| Small reads beside 100 writers of 1 MiB | 44 of 117 refused, and 557 writes | 0 of 198, and no write | Pools by kind; uploads wait |
| 1,000 duplicate creates of 1 MiB on one connection, 6 s | None answered | 257 answered; storage nodes at most 287 MiB | Uploads wait; bounded previous values |
| A watch after its gateway was paused for 11 s of 70,000 updates | 48.6 s | 9.9 s | Pace by revision time |
| 200 replays beside live watches that fill the window (model) | No event in 5 s | All advance | One fair queue per stream |

A one-key list beside slow readers was reported to time out on v0.2.0. Three attempts did not reproduce that; the page above
waits for the same per-connection limit.

## Decisions

**Dynamic thresholds for memory.** A holder may keep a fraction of what the others leave. Fixed quotas waste an idle gateway, and
eviction cannot recall a write that has been sent. The weakness: holders that arrive one after another and never release leave
geometrically less. So stalled calls end after seconds while memory is scarce, and a flow that holds almost nothing may
exceed its share.

**Read a large response twice.** A gRPC message starts with its length. Shortening the page is wrong for Kubernetes, and refusing
leaves a reflector stuck. Declaring an upper bound and padding needs a bound that nobody has. A scan that returns only sizes would
halve the traffic, but is a new message; it was not built. If the second pass fails, padding completes the message, because
grpc-go otherwise reports a truncation and hides that the list expired. The refusal by extrapolation is gone: 100 large objects
before 8,000 small ones predicted 8 GiB.

**Large requests wait at the client.** The stream window is 32 KiB instead of 4 MiB. The gateway finds the key in the first 8 KiB,
so a dead shard blocks only its own uploads. It costs one round trip above 32 KiB.

**Storage bounds large replies itself.** A gateway cannot know the size of a value before the first reply. A table of size hints
was considered and dropped, since it misses distinct cold keys. A request that changed nothing gets `StatusBusy`.

**Pace by revision time.** The write rate came from feeds, which carry nothing during a pause. Four sequencer reads a second now
map revisions to time, and replace the table of busy intervals.

One adaptive limit replaced the two controllers of the bulk window and the move throttle; the tests of both passed with the
same bounds. The shard window's own rule, the feed shedding and the rounds' pacer remain separate.

## Wrong guesses

- *Nested shares always leave room for a newcomer.* Not while a flood is above a share that has since fallen. The mixed test
  refused an ordinary update until light flows were exempt.
- *Lists under way should have nearly strict priority (128 to 1).* A 200-key list then waited up to 10 s among a dozen busy flows. It is 16 to 1 now.
- *Large values come from the cache, so loading and dropping them is free.* They do not fit in its slabs of 256 KiB. Beside 1,000 failing
  compares, other updates took 327 ms. An entry now stops loading them at its limit.
- *Go's soft limit may equal `--memory-limit`.* Nodes of 256 MiB reached 274 to 324 MiB. The executable, Pebble's open blocks and
  peer queues of 64 MiB were outside the budget.
- *Goodput is the rate of successes by start time.* That counts the backlog that ends after a short window, and doubled the apparent peak.

## The mixed test and overload

On an otherwise idle 32-core AMD EPYC VM, both at once. The mixed test had 12 cores and a random seed for each run. It compares
peak resident sizes with the limit; no control group enforced it.

| `--memory-limit` | Passed | Highest node | The ordinary client |
|---|---|---|---|
| 1 GiB, three builds up to 0d77902 | 15 of 15 | 873 MiB | No error. Slowest read 1.1 s, update 5.7 s, list 7.0 s. |
| 256 MiB, 0d77902 | 0 of 6 | 262 to 282 MiB | No error. A term rose in two runs. |

v0.2.0 fails while the test loads its data, with 100 concurrent writes of 1 MiB. At 256 MiB, an earlier profile had 160 MB of live heap
in the gateway, 65 MB of it received frames. Where the logs of such runs were read, terms rose because the controller took a
busy leader for a slow node.

`go -C test test ./isolation -run '^$' -bench Overload -benchtime 1x -first-rate 38000` runs the whole cluster on one core.
Three alternating runs:

| | Peak, operations/s | Goodput at five times that | Until latency is normal |
|---|---|---|---|
| v0.2.0 | 55,600, 42,900, 45,300 | 92, 109, 105% | 1.1, 1.4, 2.1 s |
| 0d77902 | 49,000, 48,300, 49,000 | 105, 101, 100% | 1.9, 2.1, 2.3 s |

The generator keeps at most 48,000 requests open, as 80 API servers do, and drops the other arrivals. The gateway refused none, so
this does not measure the cost of refusals. The target of 2 s is missed in two runs, and recovery is slower than before. With 200,000
open requests, goodput was 35,000 to 44,000/s and recovery took 4.3 to 6.9 s (v0.2.0: 30,000 to 38,000/s, up to 4.1 s), and
about 1,000 writes a run got `Unavailable` because their connection's unread responses exceeded its share.

## Under an enforced limit

Each node of the mixed test now runs in a control group whose limit is `--memory-limit`. The first runs shared 32 cores with other jobs,
at a load average of 60 to 180.

| Limit | Gateway's peak, MiB | After it set aside 128 MiB, as storage nodes do |
|---|---|---|
| 256 MiB | Killed in the one run | Killed in two of three runs |
| 512 MiB | 476 | 435 to 504; no kill in ten runs |
| 1 GiB | 744 | 736 to 868; no kill |

So the reserve has no clear gain: the resident size follows Go's soft limit. At 256 MiB the live heap averaged 117 MB, half of it received
frames. The rest is the executable and garbage, which the budgets do not bound. A gateway therefore warns below 512 MiB. Refusing to start would break upgrades.

**Leadership transfers,** [solved later](health-model.md#a-flooded-leader). With the test on eight cores beside four busy loops, seeds 1 to 4 at both 512 MiB and 1 GiB had no kill
and no error, but a term rose in seven of the eight runs. In all logs that were read (those of the shared machine), the controller took the leader of the
flooded shard for a slow node, and the verdict then followed the load. CPU time does not separate a busy node from a slow one:
the leader used only about 1.4 times that of its followers. The next thing to try is to report the refusals of large values, and suspend the verdict meanwhile.

At a load average above 130, the list of 200 keys also exceeded its 10 s. Such lists now overtake the chunks of long ones. The guess that they wait
there is unconfirmed: one later run, at a load average of several hundred, still timed out.

**Overload.** The benchmark again allows 200,000 open requests, and reaches the refusals. One run beside the mixed test served 28,900 operations/s
of 60,000 offered, and 12,900/s (45%) of five times that. Latency was normal after 0.6 s. In one concurrent pair on the shared machine, v0.3.0 served
25,800 and 21,100/s, and this build 9,300 and 11,200/s. The next section confirms that regression.

## Less goodput on one core than v0.3.0

The benchmark was shortened: 0.003 of the reference data, 3 s at 65,000 operations/s, then 10 s at 250,000. It did not search for the peak.
Three clusters ran at once on an otherwise idle 32-core AMD EPYC VM, each with eight cores for its generator. The host was contended,
most in the first round. Operations/s that succeeded at 250,000, in three alternating rounds:

| Build | 200,000 open requests | 48,000 |
|---|---|---|
| v0.3.0 | 24,000, 34,400, 37,500 | 24,000, 37,600, 40,400 |
| 2cbfd09 | 19,500, 22,700, 21,300 | 25,300, 31,000, 32,700 |
| The same with a tick interval of zero, and so without polling | 22,600, 25,300, 27,600 | |
| Also without the receiver's extra processor | 14,300, 21,700, 27,400 | |

At 65,000/s the medians were 34,800 (v0.3.0) and 22,600 (2cbfd09), so the loss does not grow with the overload. With 200,000 open
requests, only 2cbfd09 refused reads (36,000 to 69,000 a run) and dropped responses to writes (800 to 2,300). With 48,000 it did neither,
and its latency was normal after 0.1 s, against 1.2 to 2.6 s.

- The tick explains about 30% of the difference between the medians. It stays; see [tick.md](tick.md).
- The retry policy was the first guess. But a point operation's timeout still follows four times the last reply's latency. Resends were not counted.
- Hedges were 6% of the reads in both builds, and about half of the reads went to the leader singly (53%; v0.3.0: 39%).
- CPU profiles of both builds, taken on a shared machine, have no new dominant function. The rest of the difference is unexplained.

The next thing to try is to queue the reads beyond `MaxOpenCount` for a later batch, instead of sending each to the leader.

The mixed test was repeated at a load average of 40 to 70. It passed once on four cores, and a term rose in all three runs on eight. Each
verdict named the CPU, at a timer latency of 14 to 54 ms. No rule was added, and CI still runs the test alone.

## Overload

The profile had no dominant function, because the loss had several causes:

| Cause | Change |
|---|---|
| Half of the reads left their batch for the leader | They wait for a later batch, in a window for each shard |
| A waiting call needed about ten allocations: list elements, heap items and a `Budget` for each level of its flow | Slices in round-robin order, and two counters keyed by hashes |
| A refused write was first compressed and posted to the loop, and its trailers were encoded anew | The worker refuses it with constant trailers |
| A turn read 128 KiB of requests from a connection, but wrote only 256 KiB of responses, so those accumulated | A turn writes all small responses, also between the reads of full sockets |

The first three were measured only together. With 2 GiB and 200,000 open requests, goodput at five times the peak rose from 11,100, 17,100 and 16,800/s
to 23,600, 24,800 and 21,900/s. With 48,000 open requests it was 19,300, 27,600 and 30,700/s before, and 29,100, 30,000 and 24,100/s after.

Then four builds ran at once, each on one core, three times. The host was contended, and one build's peak varied by up to a factor of 2. Thousands of operations/s under overload:

| Build | 2 GiB | 512 MiB | Backlog at 512 MiB, s |
|---|---|---|---|
| v0.3.0 | 37, 22, 29 | 27, 16, 23 | 15, 12, 9 |
| All small responses in a turn | 39, 23, 31 | 17, 12, 16 | 7, 13, 8 |
| Also between reads, and admitted calls do not stop the reading (kept) | 36, no result within 85 s, 27 | 25, 16, 26 | 12, 16, 9 |
| Instead of writing between reads, 16 reads of each socket in a turn | 38, 28, 17 | 6, 4, 5 | 3, 7, 4 |

The exemption of a write's acknowledgement from dropping came after these runs. Two later ones at 512 MiB, on a shared machine, still dropped
410 and 202 responses to writes: that of a failed compare carries a value.

**Not solved: the backlog.** Most of 200,000 open requests wait in socket buffers, where no flow can overtake them. The benchmark's probe has its own
connection and hid that, so the benchmark now reports it. The last row tried to empty the sockets by refusing. But the worker gets about a fifth of the one
core, and whole seconds passed without a response. A gateway with cores of its own was not measured.

**No gain: one turn for all large responses of a connection.** The slowest ordinary list of the mixed test took 6.5 and 3.2 s with it, and 7.0 and 2.9 s without.
The test's stream window is 64 KiB, so that list needs ten round trips on a connection whose health checks take up to 1.8 s.

## The smallest memory limit

At 256 MiB, the gateway's marked heap was 86 to 135 MB, below its soft limit of 192 MiB. But large values left about 500 MB of garbage a second, and the runtime lets
allocation continue during a collection. The kernel killed it at 222 MiB of anonymous memory, in two of three runs on 16 busy cores.

| Option | Result |
|---|---|
| Refuse a limit below 512 MiB | It breaks a documented setting of v0.3.0, and 512 MiB had reached 504 too. Not built. |
| Smaller budgets | They do not bound garbage, and 100 concurrent large writes barely fit already. Not built. |
| Check the heap after each MiB of large transfers, and suspend them for a collection while it is above the soft limit (kept) | At most 230 of 256 MiB in nine runs, and 460 of 512 in four. Nodes with all roles reached 218 of 256. |

The same commit sorted the pooled response buffers by size, because a stalled page could hold one of 2 MiB. Its own gain was not measured.

## What was deleted

The tree of keyed budgets, its levels for types and connections, the shard client's own queue, and the warning below 512 MiB. Those levels did not
protect a newcomer from a flood over many namespaces, whose flows all counted as light. The threshold of a light flow now falls as its pool fills.
The numeric constants in the files of admission still rose from 55 to 59. The limiters of lists and watches were not measured singly.
