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
