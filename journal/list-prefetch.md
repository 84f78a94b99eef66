# Prefetch pages for a client that rotates over gateways

## Problem

A client asks for a page only after it has decoded the last one, so a list is a chain of round trips. Reading ahead needed three
consecutive pages on one connection, which a client with two endpoints never sends.

## Roofline

CPU time for an object of 3 KB, from profiles on a loaded machine: scan 3 µs, encoding and transfer to the gateway 1.9 µs,
decompression 1.9 µs, framing and sending 1.8 µs. Only the last step and the client's own work are sequential. With everything else
prefetched, a page of 5,000 takes 15 ms through `kshard-bench`, whose one reading thread is then 80% busy. A page of 150 takes 1.2 ms, of
which the sequencer read for its header is about a third.

## Options

| Option | Verdict |
|---|---|
| Read ahead on the replica | Wastes nothing, but hides only the scan, which segments already divide. Not built. |
| Every gateway reads every page | Multiplies the transfer by the number of gateways. Kept only for irregular rotation, while a gateway serves one long list. |
| Predict the stride (kept) | A page's count gives its position. One scan that skips by block finds the start key of a later page. |
| No sequencer read for a pinned page | Its header could be below that of an earlier response, against P6. Not built. |

## Results

120,000 pods on 8 shards, three replicas, two gateways, 5,000 operations/s, servers on 16 cores of a quiet machine. Three alternating
runs with the same generator, every answer checked. Median list in seconds:

| Pages | Rotation | v0.2.0 | b0f3063 |
|---|---|---|---|
| 800 of 150 | Regular | 1.91, 1.87, 1.81 | 1.13, 1.03, 1.02 |
| | Irregular: the client also sends the point requests | 1.92, 1.71, 1.63 | 1.31, 1.18, 1.22 |
| | One connection | 1.20, 1.07, 1.16 | 1.21, 1.08, 1.14 |
| 24 of 5,000 | Regular | 0.64, 0.64, 0.64 | 0.47, 0.42, 0.42 |
| | Irregular | 0.67, 0.62, 0.64 | 0.55, 0.52, 0.51 |
| | One connection | 0.41, 0.46, 0.42 | 0.42, 0.40, 0.42 |

*Wrong first rule:* a gateway counted as serving one list if no other had been active for 5 s. One abandoned list then disabled
prefetching. It now looks at its last few responses.

## The relist storm

The longest lists end last, so they got slots of their own, and turns in proportion to their remaining keys. In the same runs
(3,000 watches, 360,000 objects) the last watch was current after 3.4, 2.6 and 2.4 s before, and 2.8, 2.6 and 2.5 s afterwards: no gain.

A single etcd member on those cores took 15.9 s (one run), which is six times as long. It served 320 of the 800 small pages in 15 s.

Variants of a8c6e52, three alternating runs, in seconds:

| Build | 99% of the watches | All watches |
|---|---|---|
| Kept | 1.89, 1.82, 1.99 | 2.64, 2.52, 2.62 |
| 24 scan slots instead of 8 | 1.64, 1.65, 1.67 | 2.72, 2.72, 2.69 |
| No bulk window | 1.64, 1.60, 1.70 | 2.38, 2.39, 2.41 |
| Both | 1.38, 1.49, 1.45 | 2.58, 2.64, 2.62 |

So neither limit sets the end. In traces on a loaded machine, the three lists of all pods ran alone at the end, without prefetching,
because they rotate irregularly and are not the only list. Their priority stops at the gateway: the bulk window and the storage nodes
give them one equal turn. Those two are the next things to try. Letting any list prefetch irregularly while its pages take under 6 ms
was built and dropped, since the machine was too loaded to show a gain. The slots for long lists stay for their effect in simulated time,
where a page takes under 10 ms among 1,000 queued lists.

*A regression:* with those slots, a 200-key list timed out in `test/isolation`. Its connection's unlimited lists kept their shared
memory overdrawn. Long lists and responses of several scans now have their own kinds of memory.

## On separate machines

Single runs at the reference load, on five gateway and six storage machines. The hosts stole 0.7 to 1.8 cores from the worst machine, and read p99
missed the SLO before each storm too.

| Run | Result | Read p99, ms |
|---|---|---|
| 1M pods in 200 pages | 13.0 s, which is 96 MB/s as stored | 38 |
| Storm, 3M objects | Last watch current after 78 s | 35 before, 54 to 98 during |
| The same with a bulk window of at least 8 MiB, and six prefetched pages | 67 s; not kept | 55 before, 77 to 260 during |
| Storm, 12M objects, prefetching while scans are queued | Abandoned unfinished after 330 s, without a check | |

A storm has two phases. For about 20 s (100 s with 12M objects), the gateways that were examined received 100 to 190 MB/s each. Then the longest lists run alone,
at 40 to 90 MB/s, with the bulk window not full. Each page of 500 waits for a tick and for the sequencer read of its header, about 13 ms, so 8,000 pages
take over 100 s whatever is prefetched. Only a pinned page without that read would be faster, which needs an exception to P6.
With 12M objects, scans of about 135 KB also took 20 to 50 ms, even after the load had ended; with 3M they took 14 ms. Disk reads of replaced
versions are a guess. More than two prefetched pages should hide that latency.

Prefetching no longer stops while scans are queued, since a list with one page at a time cannot use its weight in the queue. That removes a condition; its gain was not isolated.

## Four prefetched pages of one segment each: not kept

A CPU profile from the late phase of a storm with 12M objects rules out three suspects. Counts took 4% of the time in `Store.Scan`, and reading
values from disk under 3%. Five of the six storage nodes served scans, with at most 0.43 cores each, and no scan was queued when sampled.
The largest part, 38%, was the initial seeks of iterators. So the 20 to 50 ms of a scan are mostly not CPU time on a replica; where they pass was not traced.

A prefetched page of 500 took two round trips: one scan for its start key, then four segments of 125 keys. With two pages in flight, a list advanced
one page for each round trip. Commit c82a6ee read such a page as one segment, and kept four in flight.

| Segments | Pages in flight | Replica CPU for a page of 500 | Time for a page, with scans of 31 ms |
|---|---|---|---|
| Several (kept) | 2 | 1.64 ms | 31.6 ms |
| 1 | 2 | 1.18 ms | Not measured |
| 1 | 4 | 1.65 ms | 16.6 ms |

The CPU time is from one run of `BenchmarkPrefetchedPage` with 1M keys on a shared machine. The longer skip to the start key consumes what the single segment
saves. The last column is simulated time, from a test of that commit.

That gain did not appear in a storm with 12M objects and 260 s of load on separate machines, so the change was reverted.

| Pages in flight | Recovered watches of 3,000 | Lists that failed on compaction | Longest completed list | Write p99 | Most stolen cores |
|---|---|---|---|---|---|
| 2 | 2,994 | 3 | 207 s | 260 ms | 1.7 (means of 15 s) |
| 4 | 2,992 | 8 | 175 s | 870 ms | 2.9 (means of 5 s) |

These are single runs, whose builds also differ in other commits. Neither had a violation, and neither check was complete.
**Not solved:** in both, lists outlasted a compaction and started again. Segments bypass the queue that favors the longest list, so more of them may slow
that list; this is a guess. The next step is to measure the time that scans wait for the bulk window.
[relist-storm.md](relist-storm.md) has that measurement, and what replaced the weights and the two pages.
