# Advance all cursors of a catch-up together

## Problem

On 1,000 machines, five watches on all events or all leases fell behind and never recovered: their delay grew by 0.9 s
each second, to 112 s. No event was wrong or missing, and the checker reported the run as incomplete. No smaller run
had shown it, because there a type spanned at most 8 shards.

A watch falls back to stored history when a stall of one shard overfills its merge buffer. Catch-up keeps a cursor for
each shard and can emit up to the lowest one. Each turn refilled only the cursors that were exhausted. After the first
turn all cursors end at different revisions, so that was one cursor: 16 KiB per round trip, for a type that is written
at 10 MB/s.

## Change

A turn now refills every cursor that holds less than one read, and a read is at least 64 KiB. A cursor holds at most two.

| | Before | After |
|---|---|---|
| Simulated replay of 30,000 events over 60 spans, in 300 ms | 2,950 events | All |
| Longest delay from a write to a watcher, 1,000 machines | 112 s and growing, without faults | 4.0 s, while 50 machines were lost |

The second run on the machines also gave each gateway 8 GiB instead of 2, which makes the fallback rarer. The
simulated replay has no such difference. Neither measurement separates the refill rule from the larger reads.

## Not done

Raising the merge buffer alone would only have hidden the problem until the first restart of an API server.

## A second limit: one batch per round trip

In the 15-minute run at the peak load, one gateway's watch on all leases fell 39 s behind. That gateway made 22,000
history reads, which I estimate at 22 turns a second of 512 KiB: 11 MB/s, against 20 MB/s of changes with their previous
values. A batch now doubles in consecutive turns, up to 8 MiB, while the buffers have room.

Larger batches made an existing test fail. The pace timer slept for the whole debt of a response, and the repayment by
new events during that sleep was lost. It now wakes every 20 ms.

Afterwards, all 3,000 watches caught up from 5 s of downtime within 4.0 s. The 15-minute run was not repeated.

A replay gains only 8 MiB/s on its range's writes, by design. After the forced storm, watches on the busiest types were
minutes behind, and nine had not caught up when the run ended.

## Batches by revision, and a pace that follows the writes

This section replaces the cursors and the fixed pace above. At 100,000 writes/s three watches still fell 48 s behind.
I found these causes by reading the code, and did not repeat that run:

- A batch grew only while the gateway's buffers were under a quarter full, and live logs alone fill half at that rate.
- A topic had one batch. Two watchers at different revisions replaced it in turns, which reset its size each time.
- Reading and sending never overlapped, and one reply holds at most 1 MiB.
- Events that a topic dropped during a shard's stall did not repay the pace.

A cursor must finish one read to know where the next starts. A range of revisions need not, so a request now has an upper
bound and a batch is such a range, sized from the last one. A misjudged batch is cut short and another fills the gap.
Batches have their own memory budget.

Three watches of 50,000 pods on one shard resume after 4 s, at 8,000 writes/s. Every message between nodes was delayed by
1.25 ms and each connection limited to 100 MB/s, in a patched transport, because the kernel had no `netem`. Load average
20 to 47.

| Build | Until the delay is under 200 ms, in whole seconds |
|---|---|
| Before (d72bdf2) | Not within the remaining 14 s, three times: 2.8, 1.1 and 1.0 s of delay were left |
| New pace, one batch of 1 MiB at a time (three runs in a row, later) | 9, 9, 6 |
| New pace and read-ahead (kept) | 5, 4, 5 |

On 23 machines (1300395), a watch on all leases that was 42 s behind reported 39, 29, 19 and 9 s in the next intervals of
10 s, and then was live.

### How fast an API server decodes

kube-apiserver 1.34.3, one watch, one run each, starting at about 240 MiB:

| History | Writes/s meanwhile | Pace | Time, s | Peak MiB |
|---|---|---|---|---|
| 200,000 pod updates, 1.2 GiB | 0 | None | 9.3 | **2,346** |
| | 0 | 32 MiB/s for protobuf (kept) | 39.9 | 290 |
| | 3,700 | Writes plus 8 MiB/s (before) | 39.9 | 414 |
| | 3,700 | Twice the writes | 26.7 | 367 |
| | 3,700 | Writes plus 32 MiB/s for protobuf (kept) | 22.7 | 353 |
| 100,000 custom resource updates | 1,000 | Writes plus 8 MiB/s (unchanged) | 36.7 | 455 |

So it decodes about 130 MiB/s of pods, ten times its rate for JSON, and a pace is still needed. Twice the write rate
exceeds the old pace only above 8 MiB/s of writes, which a JSON watch barely sustains when it is live.

Rejected without a run:

- *Replay at a multiple of the history's own speed.* A bulk update of a custom resource would then be replayed as fast as
  it was written, which is the 4 GiB case of [retention-default.md](retention-default.md).
- *Keep the highest write rate of a replay as its gain.* One burst would set the pace of a long replay. The price is that
  a replay slows to the fixed gain when the writes stop, as they do at the end of every `kshard-bench` run, whose values
  are JSON.

### Wrong guesses

- *Looking up previous values limits a replay.* History reads were 13% of the storage nodes' CPU during one, about 40 µs
  an event, and over half of that is the seek to the event's own version. The store was not changed.
- *With a faster replay the storm ends.* In the one run on 23 machines, `min_retention` was 1 minute, and relists failed 53
  times because they outlasted it. I raised it 215 s into the storm. Half of the watches recovered in 0.15 s, 2,995 within
  298 s, and two had not reached the final revision when the run ended, so its check is incomplete. It found no violation.
  A relist of all pods is 8,000 pages in sequence, and its replay then takes as long again.
