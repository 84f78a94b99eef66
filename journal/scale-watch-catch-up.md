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

## A shard that applies late

At 100,000 writes/s on 57 machines, type-wide watches fell behind by 0.4 to 0.7 s per second. The same run had writes to pods
with a p99 of 0.9 to 5.2 s.

The setup here is that of "One watch at 25,000 writes/s" in [earlier-figures.md](earlier-figures.md#one-watch-at-25000-writess). A build overlay
added the delay, the rate limit and a 25 ms stall each second. The old build (e274338) recovered from 4 s of downtime in 2.4 to
2.7 s, also with one shard or with `--memory-limit 3GiB`. It failed only when the overlay made one shard sleep for 1 s before each
batch of entries. That shard then closes revisions 1 to 2 s late, and the watch lost 0.7 s per second. The machines' run was not
repeated, so the matching rate is the only evidence that it had the same cause.

1. The other shards' events overflowed the topic's 128 MiB within 0.8 s, and the log restarted at the newest revision.
2. Every history read made its shard close the start of the log. The slow shard held each read for its whole lag, although it had
   applied the requested revisions long before. Five batches of 16 MiB per lag are less than the write rate.

| Build, alternating | Lag after 18 s, in s | History reads until then |
|---|---|---|
| Before | 13.4, 12.3, 13.6 | 464, 640, 528 |
| A read waits only for its own revisions | 2.5, 1.5, 1.7 | 1,800, 2,160, 1,872 |
| Also a backlog of up to 4 s, and the pace below (kept, 05c6fcb) | 1.5, 1.8, 0.8 | 136, 0, 0 |

The first change stops the growth. The backlog saves the second transfer of every event, about 60 MB/s, which matters on a link
of 150 MB/s. It applies only while all shards answer. Unmerged events are now queued by source, because each merge sorted all of
them; I did not measure that change alone. The slow shard could not take its share of the writes, so the watch had about 22,500
events/s in these runs.

Single runs with the bulk window and the demand interval of beedde1:

| Case | Lag in the last 10 s of the writes |
|---|---|
| A sleep of 2 s, which exceeds the backlog | 1.8 to 5.5 s |
| `--memory-limit 4GiB` | 1.2 to 2.5 s |
| Three replicas, 15,000 writes/s, `--memory-limit 8GiB` | 0.8 to 3.1 s; the old build reached 11.2 s |

After a storage node was paused for 3 s, the old and the new build were both live 3 to 4 s later, three times each.

### Roofline of one stream

| Stage | Cost for an event of 6.3 KB | Limit, events/s |
|---|---|---|
| The connection's worker: 5.0 µs to allocate and decompress, 2.5 µs in `write`, 1 µs to frame | 8.5 µs | 118,000 |
| History read, mostly the seek in the memtable | 19 µs | 52,000 for each scan slot |
| A link of 150 MB/s | 2.4 KB | 62,000, of which the feeds take the write rate |

Without a pace, a replay reached 112,000 to 121,000 events/s, and 40,000 to 76,000 while the same connection carried the writes.
An API server decodes about 21,000, so I did not spread the decompression over threads. On the machines the link is the lowest
limit: at 25,000 writes/s it leaves a replay at most 37,000 events/s.

### A pace that outlasts the writes

Both rules that were rejected above fail on history that the watch would never have received live. The new rule separates the cases.

- A change made during the watch is replayed at least at the rate of the second in which it arrived. The API server's queue is then
  that of a live watch, later.
- Older changes get the mean write rate since the watch began. If W bytes arrive in T seconds and then stop, that adds W ln(t/T)
  bytes until time t. A burst adds a small multiple of its own size, and a bulk update before the watch adds nothing.

| The watch resumes after 8 s, and the writes stop 5 s later | Events/s after the stop | Until complete |
|---|---|---|
| Before, three runs | 1,400 to 1,500 | Not within 10 s |
| After, three runs | 21,500 to 25,300 | Within 4 s |

The custom resource replay through kube-apiserver took 34.3 s and peaked at 381 MiB (one run; 36.7 s and 455 MiB before). Its write
rate is below the fixed gain, so it shows only that this case is unchanged. No API server was run against the new gains.

A replay after a relist still takes as long as the relist, if the values are JSON and written faster than 8 MiB/s. A higher gain
would exceed what an API server decodes.

### Wrong guesses and rejected options

- *The stream window limits a replay.* A stream acknowledges its 4 MiB at once, so sending and refilling alternate. With an
  acknowledgement for each MiB, 225,000 events took 1.99, 2.09 and 1.95 s instead of 2.15, 2.11 and 1.90 s. Not kept.
- *The round trip, the decompression or the generator limits a live watch.* It stayed live at 25,000 writes/s with the network
  emulation, and at 30,000 without.
- *Feeds could omit events while their watchers are far behind.* That would save a third of a replay's traffic, but narrower watches
  share those feeds and need the events. Not built.
