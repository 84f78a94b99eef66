# The history checker

## Problem

Fifteen minutes of the reference load are more than 200 million operations, from processes on machines whose clocks may differ by hours and from which only small files can be fetched. Writes with unknown outcomes and TTL expiries change the store without telling the client at which revision.

## Options

| Option | Verdict |
|---|---|
| A linearizability search, such as Porcupine's | Not built. The search is exponential in concurrent unknown writes, and unnecessary, since every response names its revision. |
| One extra watch of everything as the truth | Not built. It adds load, trusts the feature under test, and fails when it expires. |
| Any process writes any key; merge all histories | Not built. It needs every record in one place: about 10 GB. |
| One writing process for each key; merge summaries | Chosen. Writes still race, through different connections and endpoints. |

## How it works

**Versions.** Every write is conditional on a version that its process saw. So the versions of a key that appear in any record form a chain, with two possible gaps: a deletion (unknown delete or expiry), and an unknown put that nobody saw. Without a TTL, such a put can only be the last version. Reads narrow each gap to an interval of revisions, and an empty interval is a violation.

**Real time without clocks.** Each request records the highest revision that its process had received. That is the whole of P6 within a process, with no sorting by timestamp. The monotonic clock is used only for TTLs and for the age of expired history.

**Ranges.** A page, count or 5-second interval of a watch becomes a claim: a slot interval, a revision, a count and a 32-bit sum of hashes. The final stage replays all changes of a type through a Fenwick tree, so a claim costs O(log n) whatever its size. Undetermined keys widen the allowed count. If the count equals the number of certain objects, the sum must match too. Otherwise the sum is not checked, although each object that the process owns still is.

An expiry with no DELETE event would pass such a widened claim. A separate rule catches it: a deletion whose interval lies within what a watch covered must have been delivered.

**Expiry by age.** `max_history_age` caused twelve false reports of `P3-false-expiry` in the runs on separate machines. Accepting an expiry needs an upper bound on an age.

| Option | Verdict |
|---|---|
| `--external-compaction` | It accepts every expiry. |
| Time since the process first received the revision | Not built. That is a lower bound, so a delayed watch would cause a false report. |
| Time since the start of the run | Not built. It accepts everything once the run is older than the limit. |
| Time since the last request that was answered with no higher revision | Chosen. It needs one process's clock, and one atomic load for each response. |

The bound is always recorded, in the `Count` of the claim, so `check` can take the limit afterwards. Older histories have 0 there and keep the strict rule, so the format version stays.

## Measurements

- A synthetic history of 200 million records (14 million keys, 15.5 million writes, 305,000 count claims; 9.9 GB): 39 s on 8 cores, 250 CPU-s, 3.5 GB at the peak. Its summary was 113 MB, or 3.8 bytes for each object and write, with uniformly random keys. At that size a run needs 4 to 8 processes to keep each file within tens of MB.
- Three etcd 3.7.4 members, each killed in turn and one then paused, under two generator processes with compaction and a 2 s TTL: 1,466 unknown writes in the first process, and no violation in 141,000 records and 3,281 claims.
- The tests plant 33 violations in histories, 14 in single responses and 10 in a running in-memory store. That store also drops, applies or delays one write in eight behind `Unavailable`, which must pass. 23 repetitions on 2 cores gave no false result.

### Recording a latency once

Each success went into the run's histogram and, under a mutex, into a map for its second. Now it increments one atomic counter of its second, which is later folded into both. `BenchmarkRecordOperation`, in ns for each call including a clock read, alternately on shared cores:

| Build | 1 core | 6 cores |
|---|---|---|
| Twice, with the mutex | 79, 75, 90 | 188, 274, 274 |
| Once | 62, 67, 70 | 33, 26, 31 |

The counters take 9 MB with the default groups, whatever the duration. Not built: a full histogram for every second (58 KB each, about 600 MB in 15 minutes), and decimal buckets for both views, which would change the reported percentiles.

## Known limits

- Real-time order is not checked between processes, even on one machine.
- With several processes, an expired error is compared with the highest compaction of the whole run, not the highest at that moment.
- Nothing checks that a TTL key expires eventually.
- Memory is proportional to objects plus writes, not constant.
