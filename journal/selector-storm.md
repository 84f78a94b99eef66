# Run long selector scans a few at a time, and make an examined object cheaper

## Problem

215 controllers listed 500,000 pods by an unindexed label, which was 150 s of work. Four finished in 240 s ([E32](bugs/E32-selector-list-storm-never-ends.md)). Each list is one
response that examines every pod, all advanced equally, and the API server's timeout of 60 s discarded them together.

Order alone is not enough: with 150 s of work, some request must wait for longer than its timeout.

## What clients do with a short page

| Client | A page with fewer keys than the limit, and `more` | The same without keys |
|---|---|---|
| Upstream's etcd3 store with a limit, and so v0.6.0's `kshard-apiserver` | Requests the next page within the same HTTP request | Fails: "no results were found" |
| The same without a limit, through `RangeStream` | Returns a continue token that its client does not expect. **That would truncate the list.** | The same failure |
| The snapshot of a watch in `kshard-apiserver` | Continues after the last key | Fails |

So only a `Range` with a limit may end early, and it needs a key. A hint allows extra keys, so such a page ends with the next live key, whether that matches or not. No wire format changes.
`kshard-apiserver` ends its response at the first page after 20 s, with a continue token. It already did that for slow conversions.

## Design

The first reply of a shard shows whether an index serves the hint, and about how many blocks the response needs. From eight blocks on, the list joins the `startQueue` of
[storm-order.md](storm-order.md), and also needs one of four turns of its gateway. Indexed lists, small namespaces and dense pages never wait there.
A list that waits for its client, for memory or for a dead shard does not count toward the four.

| Option | Result |
|---|---|
| The queue's signal of a backlog alone | Not built. It starts a list every 500 ms regardless, and all after 45 s. That suits a first page of 500 keys, but not a response that is the whole list. |
| Short pages alone | Not built. All lists would end together at the end of the storm, and lists without a limit would still time out. |
| A resume key in a new response field | Not built. An old API server fails on an empty page, so the request would need a flag too. |
| Refusing every list that has waited too long | Kept only for lists that cannot be short, after 45 s. A client's backoff of up to 30 s leaves the store idle at the end. |
| **Turns, and a page of one key after 25 s without a turn** | See below |

A request that waits repeats its first scan. In the model, 200 lists of 83 scans each, which are 150 s of work, end after 157 s with 4% more scans. At first, lists without a limit also repeated one scan of each further
shard, so they no longer read ahead before their first reply while all turns are taken.

**The cost:** a short page fixes the list's snapshot, so its watch replays the rest of the wait. A list that waits beyond the next compaction expires, though it has lost no work.
A running page is cut after 35 s, and then discards what it has read ahead on later shards.

## Results

500,000 pods of 3 KB in JSON, three storage nodes and two gateways on five cores, and `kshard-apiserver` on three. Each row is one run on a busy host. The script measures a list
with eight at a time, and starts as many as make up the stated work. The last three builds had the assembly that the next section describes.
Without it, a list takes 2.5 CPU seconds at eight at a time; no storm was run on that build.

| Lists | Work, s | All ended after, s | Storage CPU for each list, s: in the storm; eight at a time | Failed requests |
|---|---|---|---|---|
| 112 with a limit of 500, before the cheaper scan | 150 | 177 | 4.6; 4.8 | None |
| 227 with a limit of 500 | 150 | 176 | 2.3; not measured | None |
| 112 without a limit | 100 | 114 | 2.8; 3.3 | 96 refusals after 45 s |
| 111 with a limit, through the `kshard-apiserver` of 238801ee, which never ends a page early | 90 | 83 | 2.4; 2.4 | 27 timeouts or lost connections |

Except in the second run, about 20 results were compared with a list on the idle store, and were equal. A storm costs no more CPU than its lists one after another, so I attribute the time beyond the work
to other jobs on the host. That was not isolated.

## The cost of an examined object

`BenchmarkFilteredScan` examines cached pods of 3.3 KB in protobuf, or 4.2 KB in JSON. CPU time in µs for each, with 60,000 pods and two runs:

| Build | Protobuf | JSON |
|---|---|---|
| Before | 4.2, 4.2 | 14.7, 14.9 |
| **Cache lookups in batches, a prefetch of the next value, and `bytes.IndexByte` for JSON strings** | 3.4, 3.5 | 14.1, 14.1 |

I had guessed that decompression dominates. In the reproduction, it was 14% of the storage nodes' time, and the loop that skips JSON values byte by byte was 42%. The options for that loop, in µs:

| Option | A pod with many short strings | One string of 3 KB, as in the reproduction |
|---|---|---|
| A loop over bytes | 6.8 | 4.2 |
| Bit masks for blocks of 64 bytes, computed in Go from words of 8 bytes | 5.4 | 3.8 |
| **`bytes.IndexByte` to the end of each string** | 5.5 | 0.16 |

In the whole scan, the gain for short strings does not show: both columns above gain only the 0.7 µs of the lookups.

**Not kept: the same masks from AVX2 assembly (b75e9d6e),** because the system is written in Go. They took the JSON pod from 14.1 to 7.5 µs with SSE2, and AVX2 saved a further 0.8. Those builds also had a Snappy decoder and a CRC in
assembly, with which a protobuf pod took 3.6 µs before the batched lookups and 3.1 after.

**The roofline.** A rejected value must be read from memory and verified, or damage could hide it from the list. In the profile of that last build, this takes 0.5 µs, after 0.55 for the iterator
and 0.45 for the cache lookup: 1.5 µs. The search for a label adds 0.3 in protobuf, and decompression most of the rest. Protobuf is therefore at about 2.3 times the roofline, and JSON at nine times.

**Decompressing only a prefix was not built.** It would save an estimated 1 µs in protobuf. But a `View` reports a repeated `metadata`, a later label and a content type as unknown, and all three can lie
behind the prefix. A list would then omit an object that an API server selects, and that an index and a watch pass. An index remains the way to make such a list cheap.
