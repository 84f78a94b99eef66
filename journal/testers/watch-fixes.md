# Finds of a model tester of watch-fixes, at 80e3149

`NODE_PROGRAM=kshard-v0.4.0` runs a script on that release. Source files are in internal/gateway/watch/.

## 1. Lagging streams starve every quiet or new stream of a gateway (regression from F41)

- **Promise:** P9, LV1.
- **Trigger:** no fault. 80 streams each read one event a second after 60 updates of an 800 KiB object, on a gateway of 512 MiB. Another connection watches a quiet type.
- **Expected / got:** its event of 100 bytes at once / after 54 s, when the others had almost caught up.
- **Cause:** the classes are strict priorities without aging (response_memory.go:45,59,82). Class 2 refills the memory to its step at each acknowledgement, so classes 0 and 1 never
  have any. A stream that has read under 256 KiB gets nothing, and so cannot become proven. That includes every stream after a reconnect.
- **Repeats:** 2 of 2. Also 17 s with clients that read at full speed (`READ_INTERVAL_MS=0 STREAMS=300 UPDATES=150`), and 26 s with `GATEWAY_MIB=2048 VALUE_KIB=1000 UPDATES=30 STREAMS=100`.
- **Control** (the quiet stream has read 300 KiB before): 0.02 s. **v0.4.0:** 0.01 s.
- **Script:** `busy-streams-starve-quiet-streams`, 65 s.
- **Fix:** count the unread bytes of each class, and guarantee each class one step of its own.

## 2. Paused clients stall a healthy stream's events above 32 KiB (regression from F41)

- **Promise:** P9, LV1.
- **Trigger:** 10 connections with 60 streams each stop reading after 300 KiB a stream. One object of 1,000 KiB is then updated.
- **Expected / got:** a proven reader of another type gets updates of 20 KiB (40 KiB with `prev_kv`) at once / after 29 s.
- **Cause:** a stream stays proven forever (response_memory.go:59), so the paused ones share class 2 with the reader. They are admitted in batches, and each batch holds the memory for 5 s.
  One event is charged in full for each stream.
- **Repeats:** 3 of 3. **Control** (the paused streams have read 100 bytes): 0.02 s. **v0.4.0:** 0.02 s.
- **Script:** `paused-streams-stall-other-watches`, 35 s.
- **Fix:** charge a shared event once, or give each connection a share of the memory, with a reserve for connections that have nothing unread and have just acknowledged.

## 3. On a slow shared link, reading streams are ended before they have one large event (made worse by F41)

- **Promise:** P8, WA4, and docs/flow-control.md: only a client that "stops reading" loses its stream.
- **Trigger:** 80 default clientv3 clients behind one link of 50 Mbit/s (tc htb), a gateway of 2 GiB, and one update of a 1,000 KiB object with `prev_kv`. The link needs 26 s.
- **Expected / got:** all have it after 26 s / 15 of 80 after 90 s. 355 and 366 streams ended, and the link carried 560 MB instead of 164.
- **Cause:** `progressTime` advances only when a whole send is acknowledged (stream.go:131), so `endStalledStreams` (response_memory.go:100) ends streams that receive bytes all the time.
  They resume and start the event again. F41 lowered the timeout from 10 to 5 s.
- **Repeats:** 2 of 2. With `LINK_MBIT=100`, 2 of 2: 57 streams ended, and 20 s instead of 13.
- **Control** (500 Mbit/s): 3.2 s, none ended. **v0.4.0:** correct at 100 Mbit/s. At 50 it ends 191 streams and takes 72 s.
- **Script:** `slow-link-ends-reading-streams`, 95 s.
- **Fix:** count bytes written to the connection as progress.

## 4. Small writes inside overlapping watch ranges stall a gateway and exceed its memory limit (N22 and N27 are incomplete)

- **Promise:** P9.
- **Trigger:** 30,000 `NOPUT` watches on distinct overlapping ranges, and 1,000 puts a second of one byte to a key inside them, through another gateway. No event is sent to a client.
- **Expected / got:** unrelated puts through the watches' gateway succeed / 4 of 5 and 3 of 17 timed out after 10 s. The gateway reached 956 and 786 MiB at a limit of 512.
- **Cause** (read, not profiled): `publishEvents` (feed.go:295) appends each event of an update to every matching source in one turn of the loop. The cost is events times topics,
  and the memory limit is checked only at the next merge. Updates accumulate meanwhile, so each turn gets longer.
- **Repeats:** 2 of 2, and with `WATCHES=10000` (877 MiB).
- **Control** (identical ranges): 0 of 382 failed, 93 MiB. **v0.4.0:** worse. It cannot create 30,000 of these watches (N27), and fails with 3,000, which now pass.
- **Script:** `writes-under-overlapping-watches-stall-gateway`, 50 s.
- **Fix:** bound the appends of a turn and give the remaining sources a gap, or limit the distinct ranges that overlap.

## 5. A replay gets no bookmarks if its shard was unreachable in its first interval (J30 is incomplete; minor)

- **Promise:** docs/api-servers.md: "Any watch gets bookmarks while it replays older changes for longer than one interval".
- **Trigger:** a watch resumes while its shard is paused for 4 s, with `bookmark_interval: 3s`. The replay then takes 14 s.
- **Expected / got:** 4 bookmarks / none.
- **Cause:** before the feed's first update the topic has no gap, so `isReplaying` (progress.go:190) is false, and progress.go:178 stops the timer permanently.
- **Repeats:** 2 of 2. **Control** (no pause): 4 bookmarks. **v0.4.0** has no such bookmarks.
- **Script:** `replay-after-outage-gets-no-bookmarks`, 25 s.
- **Fix:** use `!topic.isCurrent()` in `isReplaying`.

## Leads

- Find 1 should also occur with small events and over a thousand lagging streams (class 3). A starved stream should get no requested progress either.
- Unread create and cancel responses hold `watchBacklog` with no timeout of their own. Three attempts to exhaust it failed.
- `source.disconnect` is linear in `feed.waiters`. Closing 111,000 watches of a dead shard delayed creates by only 0.75 s.
- By reading: a `NOPUT` replay gets no bookmarks, because they need `hasRecentEvents`. A Compact that is refused as already compacted does not wait for the other gateways.
- 5,000 overlapping replays of two large events took over 40 s, with 13,589 event reads.
- Not tried: J30 and F6 against kube-apiserver; F40 in a mixed cluster; J13's bounds across a restore or a recovery.
