# Explain the latency on separate machines

## Problem

The first run of the reference load on 23 machines had a read p50 of 17 ms and a p99 of 89 ms, with stalls of 200 to
900 ms and no known cause. The SLO is a p99 of 25 ms for reads, and 50 ms for writes and watch events.

## Result

The stalls have two causes. One is a machine whose host withholds its CPUs. The other is a leader's event loop near
saturation. I reproduced both, and cannot tell from its records which one the first run had.

Six storage machines and five gateway machines with 8 cores each, and three coordinators with 2, avoid the second cause.
They ran 12M objects on 12 shards at the full rates, with the balancer, compaction and expiry on. No run had an error or a
violation. **The read SLO was missed in every run, by 1.2 ms in the best.**

| Build | Seconds | Most cores stolen from a storage machine | Read p50, p99 in ms | Write | Watcher | Cores in kshard; with network and kernel |
|---|---|---|---|---|---|---|
| 2ad6750 with probes, settings varied | 150 | 0.4, from three machines | 18.0, 42.7 | 23.1, 56.6 | 30.5, 69.7 | 23.8; 34.2 |
| The same, CPU affinity varied | 81 | 0.5, from one | 10.9, 28.3 | 14.1, 37.0 | 19.4, 48.0 | 18.5; 28.9 |
| 7f27bc4, default settings, just restarted | 90 | 0.2 | 13.8, **26.2** | 17.7, 30.5 | 23.2, 38.3 | 23.3; 34.4 |
| 7f27bc4 with probes, interval varied, just restarted | 97 | 0.6, from one | 13.2, 37.5 | 16.6, 42.7 | 20.4, 49.3 | 24.3; 35.0 |

These are single runs, and the percentiles of the median generator. The machines have 94 cores, which the generators
share. A fifth run, with the harmful spinning described below, is omitted. All of this work cost 106 core-hours.

## Method

A temporary build put the times of a read's stages into its reply, so that the gateway could average them over any set
of reads. It also logged every loop batch, apply and log write above 30 ms, and every Pebble flush, compaction and write
stall. The hosts' load changes within minutes, so separate runs cannot be compared. The settings were therefore
switched every 4 or 5 s within one run, on all nodes at once.

## Where a read's time goes

Mean milliseconds from the gateway's call to its reply. The generator sees 3 to 4.5 ms more at the median, for the
gateway's ticks and its own scheduling.

| Build and hosts | Reads | Total | To the leader and back | Wait for a round | Sequencer | Confirmation | Apply wait and cache misses |
|---|---|---|---|---|---|---|---|
| 83e7f11, 2M objects, 5 cores stolen in all | All | 16.3 | 5.5 | 2.7 | 4.7 | 3.0 | 0.4 |
| | Slowest 2% | 43.3 | 14.7 | 7.0 | 12.2 | 8.7 | 0.8 |
| 83e7f11, 3M objects, 15 stolen | All | 31.9 | 12.8 | 4.4 | 8.0 | 5.0 | 1.8 |
| | Slowest 2% | 143.6 | 110.2 | 7.1 | 12.3 | 11.4 | 2.6 |
| 2ad6750, 12M objects, 4 stolen | All | 14.5 | 6.9 | 3.1 | 4.2 | 0 | 0.4 |
| | Slowest 2% | 40.2 | 21.1 | 8.3 | 9.1 | 0 | 1.7 |
| 2ad6750, 12M objects, 1.4 stolen | All | 8.9 | 4.0 | 2.2 | 2.6 | 0 | 0.1 |
| | Slowest 2% | 22.9 | 11.3 | 5.1 | 6.0 | 0 | 0.3 |
| 7f27bc4, 12M objects, cold caches, 2 stolen | All | 13.6 | 4.7 | 4.0 | 3.5 | 0 | 1.5 |
| | Slowest 2% | 36.8 | 11.6 | 7.0 | 7.4 | 0.1 | 10.7 |

With warm caches nearly all of the time is round trips. A node has one allocation in flight, so in the tail the wait for
a round is the rest of the previous round trip to the sequencer. A bare 64-byte TCP echo between the same machines, under
the load of the third pair of rows, took 2 to 5 ms at p50 and 7 to 16 ms at p99.

With cold caches the misses matter too. A job reads up to 64 keys in sequence, and took 3 ms at p50 and 18 ms at p99.

## First cause: stolen CPU time

Steal is concentrated on one or two machines at a time, lasts for minutes, and moves.

| Machine | Cores stolen | Share of the slowest 2% of reads | Other evidence |
|---|---|---|---|
| One of eight gateways | 4.6 of 8 | 82% | Loop batches of up to 496 ms. With kshard stopped, its echo took 14 ms at p50, against 2 to 3 ms elsewhere. |
| One of six storage machines | 0.5 | 88% | Its reads had a p99 of 29 ms, the others' 15 to 21 ms |
| The same one, later | 0.7 | 90% | 46 ms, against 18 to 27 ms |

A real-time thread that slept for 2 ms woke up to 118 ms late. Any machine that carries more than 1% of the requests sets
the p99, so each further machine is another chance of a miss.

## Second cause: a saturated event loop

With 2M objects, three storage machines that were also the coordinators had a read p99 of 470 and 717 ms with 0.5 cores or less stolen from each.
With the balancer off, a later formation gave one node four of six shards, and a graceful restart was worse. With tracing on, reads then
queued for 7 and 16 s, and the second of those runs had 70,000 errors.

A node that led 87,000 operations/s had its loop busy for 68% of the time, with tracing on. Single batches took 30 to
229 ms. Execution traces show most of that as running, with no collection or lock behind it. Sequencer replies wait for
the batch, so the mean allocation rose to 31 ms, and the next round was larger still. The gateways' window of 1,024
operations per shard then capped the rate.

| Share of the loop | Work | Follow-up |
|---|---|---|
| 29% | Cache lookups for reads | |
| 20% | `growslice`, under `Driver.Send`: a link dropped its buffer above 512 KiB. The first touch of a page costs 15 to 20 µs here. | 0681217 writes a large batch in parts; not measured in this state |

On six machines each node leads about 29,000 operations/s, and the p99 of a batch is 0.8 to 1.2 ms.

## Experiments

Read p50 and p99 in ms at the gateway, over all windows of one run. Compare only within a row.

| Change | Windows each | Without | With | Verdict |
|---|---|---|---|---|
| Confirmation beside the allocation (unsafe, an estimate), with a 2 ms tick | 4 | 15.4, 37 | 12.6, 37 | The sequencer now confirms leadership |
| Second sequencer round trip at once, not after 4 ms | 4 | 14.8, 42 | 15.4, 37 | No gain |
| The same after 1 ms, while a coordinator lost 0.8 of 2 cores | 3 | 23.0, 157 | 19.6, 199 | Helps the median then |
| Rounds 2 ms apart, not 4 | 6 | 12.6, 39 | 14.2, 37 | No gain: an allocation takes longer |
| Rounds 4 ms apart, not 8 | 8 | 12.6, 34 | 9.9, 37 | 3 ms at p50 for 3 cores. Discard's 12 s period put it into the 4 ms windows only. |
| Gateway tick of 2 ms, not 1 | 6 | 12.6, 39 | 13.7, 37 | No loss, but the tick's own delay is outside this figure |
| Gateway tick of 0.25 ms; at the generator | 4 | 16.0, 39 | 15.4, 47 | No gain |
| Flush a link at 128 KiB | 6 | 12.6, 39 | 13.7, 36 | No gain on six machines |
| CUBIC, not BBR | 4 | 13.1, 34 | 13.7, 34 | No gain |
| Idle-priority spinners, so that no CPU halts | 4 | 13.1, 34 | 23.9, 76 | Harmful |
| Processes pinned away from the two CPUs with the most interrupts | 4 | 13.1, 34 | 10.7, 29 | 3 cores fewer |
| The same on quiet hosts | 4 | 8.1, 22 | 7.8, 25 | 3 cores fewer, and no gain in latency |
| A sequencer member in the same process offers first, as a floor for the others | 2 | 32.9, 253 | 24.9, 184 | Too noisy. It needs coordinators on storage nodes, which was run only in the overloaded layout. |

Two builds ran alternately as two clusters on the same machines, with 1M objects, for 12 s each:

| At the generator, ms | 83e7f11 | 2ad6750, in which the sequencer confirms leadership |
|---|---|---|
| Read p50 | 19.8, 22.3, 18.0 | 15.9, 18.1, 15.9 |
| Read p99 | 118, 47, 43 | 38, 48, 45 |
| Write p50 | 21.0, 24.2, 19.1 | 21.0, 25.4, 23.3 |
| Write p99 | 113, 51, 51 | 51, 76, 68 |
| Cores stolen from storage | 1.4, 4.7, 2.7 | 2.8, 4.2, 4.7 |

## Wrong guesses

- *A 200 ms stall is a retransmission timeout.* All machines together retransmitted 6 to 25 segments a second, most of
  them on the machines with the most steal.
- *Discard, compaction or Pebble cause the stalls.* There was no write stall. In one run the windows before discard began
  had a p99 of 28 to 39 ms, and the later ones 25 to 53 ms. On six machines a log write took 3 to 6 ms at p99.
- *The collector does.* On a storage node its pauses were 1 ms at the median and 9 ms at most.
- *The fewest machines give the lowest latency.* Three send the fewest packets and use 7 cores in storage rather than 10,
  but leave no slack in the loop.
- *A shorter hedge delay always helps.* My first run had a slow coordinator, and probably uneven leaders.

## Witness reports and routing updates

Three coordinators, four gateways and 30 storage nodes ran on one busy machine, with counters for each kind of message.

| Per node | Storage | Gateway | Coordinator |
|---|---|---|---|
| Witness reports of 23 bytes, idle | 0.3/s sent | None | 3.2/s received |
| The same under writes | 3.0/s sent | None | 30/s received, 7 µs each in the handler |
| Routing deltas of about 1.2 KB for each move | 2.7 received | 5.6 received | 37 sent |
| CPU for each move, above idle | 1.9 ms | 1.3 ms | 10 ms |

The last two rows divide a split into 100 empty ranges, which took 4.3 s. The CPU includes the moves' own steps.

## The watch mix

The generator chose namespaces uniformly, and nearly all namespaces of a large dataset are idle. Its plan had 3.6
deliveries per write at 1M objects and 3.4 at 12M. It now chooses by write rate whenever it is behind, and has 5.0 at both
sizes. Runs of 12 s receive 125,000 events/s. Longer ones at 12M receive 156,000, which I attribute to the deletes of
expiring events. The runs on three storage machines, and the one with 15 stolen cores, had the old mix.

## Open

- Several allocations in flight per node would shorten the wait for a round, which is a fifth of the slowest reads.
- Smaller miss jobs should shorten the tail after a restart.
- Nothing moves leadership away from a machine that is alive but slow.
