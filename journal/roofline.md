# Roofline of the reference mix

## Problem

How much CPU must an operation cost on a 32-core AMD EPYC VM, given the measured components, and where does the rest go?

## Sum of the components

An average operation is 6/7 of a read, 1/7 of a write and 5/7 of a watch delivery. "Best" assumes full batches and cache
hits; "worst" assumes one call per connection, an unbatched hop to the leader and cache misses. All costs are CPU-µs.

| Component | Source | Unit cost, best / worst | Per operation | Best | Worst |
|---|---|---|---|---|---|
| gRPC call | [grpc-front-end.md](grpc-front-end.md) | 8.6 / 33 | 1 | 8.6 | 33 |
| Gateway to leader and back | [transport.md](transport.md) | 4.4 / 24 | 1 | 4.4 | 24 |
| Lookup | [value-cache.md](value-cache.md), [mvcc-pebble-tuning.md](mvcc-pebble-tuning.md) | 1 / 24 | 6/7 | 0.9 | 20.6 |
| Hops to two followers and to a watching gateway | transport.md | 4.4 | 3/7 | 1.9 | 1.9 |
| Pebble overwrite on three replicas | mvcc-pebble-tuning.md | 25 / 52 | 3/7 | 10.7 | 22.3 |
| Watch delivery | Assumed equal to a gRPC call | 8.6 / 33 | 5/7 | 6.1 | 23.6 |
| A round every 4 ms: 22 packets and 3 syncs | [pacing.md](pacing.md) | 910 / 1,420 | 250/69,000 | 3.3 | 5.1 |
| **Sum** | | | | **36** | **131** |

A packet costs 25 to 40 µs. A sync is taken as 120 to 180 CPU-µs, from an earlier measurement on this kind of VM;
[write-ahead-log.md](write-ahead-log.md) has only its elapsed time. Lists, counts, expiry and garbage collection are omitted.
The components were measured on a contended machine and with values of 1 to 1.5 KB, so the sum is an estimate.

At 36 µs, 8 cores give a roofline of about **220,000 operations/s**.

## Measured at 701e90c

Medians of three runs, in CPU-µs.

| Case | Best sum | kshard | etcd |
|---|---|---|---|
| Saturated read | 14 | 22 | 102 |
| Saturated write | 97 | 100 | 536 |
| Delivery in the fan-out case | 8.6 | 10.5 | 50 |
| The mix, weighted from these three rows | 32 | 40 | 200 |
| The mix at the highest rate within the SLO | 36 | **80** (88, 69, 80) | 576 |

## The gap at 701e90c

kshard held 69,000 operations/s, 31% of the roofline. That is the product of two factors.

1. **An operation costs 2.2 times the roofline, and the excess is a fixed cost.** The mix uses 3.6 cores at 7,000/s and 5.3
   at 60,000/s. The slope is 32 µs an operation, which is at the roofline. The intercept is 3.4 cores, or 49 µs an
   operation at 69,000/s, where the table allows 0.2 to 0.4 cores for rounds. These runs were not profiled. The
   candidates are thread wake-ups for small batches, which dominated the profile in pacing.md, and background work after
   the bulk load: the first trial used 2.3 cores at 140 operations/s. A cluster with only 100,000 objects also used 3.3 cores at
   7,000/s ([wide-measurements.md](wide-measurements.md)), which points to the wake-ups.
2. **The SLO fails with 69% of the cores in use.** Read p99 exceeded 25 ms in every trial of the mix that missed, at 6.0 to 6.9
   cores. A read waits for a round among processes that compete for the same cores, so my guess is that one descheduled
   process delays the whole round.

Ten times the better baseline is 106,000 operations/s. At the measured slope that needs 6.8 cores, and the two trials at
104,940/s used 6.9 and 6.8, with a read p99 of 51 and 35 ms. The capacity is there, and the tail latency is not. Reducing the fixed
cost is the next step. After it comes Pebble, which is three quarters of the best sum for a write.

## After the profile

Both conclusions above were mostly wrong. The "fixed cost" was not fixed: rounds were 1.5 ms apart at 7,000/s and 4 ms apart at the
peak, so the intercept overstated it. The balancer was also moving spans between shards on the same nodes. And the tail came from
[simultaneous flushes](background-pacing.md) rather than from a descheduled round.

At ac08cbf the peak is 138,862/s at 48 µs an operation: 63% of the roofline's rate, at 1.3 times its cost. A saturated read costs 17 µs, a write 95 and a
delivery 7.8. A profile at 110,000/s, shortly before that commit, divides 5.4 cores like this:

| Part | Cores |
|---|---|
| Gateway: gRPC workers, of which socket calls 0.7 | 1.7 |
| Gateway: loop and runtime | 0.6 |
| Memtable insertions | 0.8 |
| The rest of apply, with discard | 0.8 |
| Flushes and compactions | 0.3 |
| Storage loops, sockets, the log and the scheduler | 1.2 |

The memtable is the top single cost. A write makes 4.4 insertions, counting its later discard, and each misses the CPU caches at most levels
of the skiplist. The engine as a whole is 35% of the CPU, and values in a log of their own would remove neither the insertions nor the
lookups ([value-cache.md](value-cache.md)), so that alternative is still not built.

## Storage at 12M objects

The engine is bound by memory latency. A value of 1.25 KB is copied about eight times on its way to a blob file, which is about 1 µs at 10 GB/s.
A lookup that hits a value cache of 2.5 GB makes three dependent accesses and takes 1.4 µs, so a random access costs about 0.45 µs on these shared VMs.

| Work | Per second, over all replicas | Least cost | Cores |
|---|---|---|---|
| A change, with its discard: 3 accesses for the lookup, 4 for its block and scopes, 2 to sort each of 3.5 records | 97,500, with 7,500 expiries/s | 6.3 µs | 0.6 |
| Its flush, and about ten keys compacted, at 0.5 µs a key | 97,500 | 6.5 µs | 0.6 |
| Its value: copies, checksums, and two writes to the page cache | 75,000 | 4 µs | 0.3 |
| A read that hits | 150,000 | 1.4 µs | 0.2 |
| Syncs: six nodes, every 4 ms | 1,500 | 150 µs | 0.2 |
| **All data cached** | | | **1.9** |
| With a cache half the size of the data, about a fifth of the lookups miss: 15 accesses and a `pread` | 45,000 | 10 µs | **2.4** in all |

These are estimates, and omit the loop and the network. In the released build, apply, flushes, compactions and read misses took 8.8 of 16 cores. At df5a48b they took
6.4 of 13.2, with 2.3 of them in read misses; [value-cache.md](value-cache.md) and [mvcc-pebble-tuning.md](mvcc-pebble-tuning.md) have the later changes.
The largest remaining gap is a miss. It costs about 35 µs, because Pebble opens an iterator in each level and reads 8 KB through its block cache.
