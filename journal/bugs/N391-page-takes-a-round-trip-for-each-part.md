# N391 (D50): a page takes one round trip for each part that it spans

**Found by** [a model tester of the history record](../testers/history-record.md). **State:** fixed.

- **How it showed:** a page of 500 Pods in 400 parts took 17.5 s on a gateway that was 40 ms from all other nodes.
- **Cause:** `listReader.readKeys` counted the parts in parallel, but read them one at a time. Segments read ahead only within the first part.
- **Fix:** segments continue into the later parts, whose counts address them exactly. The segment of a small part takes the slot and the reservation of a small scan, an eighth
  of a page. A list's segments still reserve at most eight full pages, so it reads up to 64 parts at once.
- **Result:** on real processes behind a delaying proxy, that page took 17.9, 17.8 and 17.6 s before, and 0.72, 0.68 and 0.67 s after. About half of that is the count.
- **Not built:** one scan for all parts of a shard. It would save a further 12 of the 17 round trips by count, but needs a new message, and a second path in the replica's read-ahead.
- **Limit:** a segment never queues. While full-size scans wait at the gateway, or a client has used half of its list memory, its parts are read in turn.
- **Tests:** `TestPageReadsItsPartsConcurrently` fails without the fix, with 416 round trips. `TestPartsThatAreSplitDuringAPageKeepTheirOrder` and `TestConcurrentPartsStayWithinTheListMemory` guard it.
