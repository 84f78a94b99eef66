# Review of the faster storm

A model that wrote none of the code read the changes after 238801ee. A verdict that names no run rests on reading alone, and nothing was run on real processes.
It found no wrong answer, and no lost or repeated event. [replaced-tests.md](replaced-tests.md#changes-since-238801ee) has its verdicts on the tests.

| Subject | Verdict |
|---|---|
| The history against views and commits | No fault. A reader opens its view, then loads the compaction, then reads the history. A writer publishes the compaction and trims before its commit, and adds changes before the revision closes. So the view has each version that the history refers to. |
| The history across erasures, moves and elections | No fault. A compaction drops every slab that has a change below it. An import, a clear and a resignation drop all, and the next slab starts just below its first change. `floor` covers imported changes and watermarks. |
| The history's memory | It is charged to the cache. Each leader has an open slab, so a node with over 32 busy leaders and a cache of at most 128 MiB may allocate a slab for most writes. Not measured. |
| `scanBlocks` | No fault. The boundary from the summaries only divides the span, and the view's own blocks supply all counts. At most two edges precede the first whole block, so a page with `HasMore` still has a key. `view.close` reports the checksum error that `addKey` no longer returns. |
| `record_sort.go` | No fault. The size of a digit separates padding from zero bytes. At most 2,048 records are unsorted, and an index has 21 bits. |
| JSON strings | The parity of the backslashes before a quote gives the same end as the former loop. The opening quote bounds that count. |
| `awaitsPass`, `splitPass` | No fault. Waiting changes no position, and a compaction of the pass expires only the watchers at or below its gap. |
| `reserveShards` | **A recent watch waited for a replay of any age:** [N760](bugs/N760-recent-watch-waits-for-old-replay.md). Among replays of similar lag, one that gains very slowly still holds its shard until it ends. |
| The short page | No fault. Its last key is the first live key of the first unread range, so no match precedes it. A response in parts or a stream is never short. |
| Its clients | Upstream continues while `Count` exceeds the keys, and v0.6.0's snapshot reader while `More` is set. Upstream streams no list with both a limit and a selector. Under a storm, v0.6.0's server can still reach its timeout. |
| `prepareResponse` | No fault. It keeps the last examined key, and sets a continue token only where upstream has set none. |
| One list for a shard that is down | No fault. The limit counts lists, so none refuses itself. A list that has sent a chunk cannot restart, and keeps others out until it ends. |
| `HistoryStart` | Only format 7 encodes it, and it affects only the choice of a replica. In format 6, leaders keep a history that gets no more than its share of the reads. |
| Point reads under overload | **They passed to a busy leader too early:** [N761](bugs/N761-overload-passes-reads-to-a-busy-leader.md). |

## Later changes

| Change | Verdict |
|---|---|
| Pages encoded off the loop (e6076217) | No fault. Encoding writes to no message, and a list buffer only appends beyond the keys that it has shared. The queue's limit charges a page before its goroutine starts. |
| Values decompressed into frames (1c06491a) | No fault. The first chunk still goes through the transfer's buffer, so no header is encoded twice. |
| The scrub yields to scans (80021238) | Only timing. It keeps a quarter of its rate. |
| Reused buffers for missed values (3825a812), varints (eab9d3d1) | No fault. `Get` copies or caches the value before the buffer returns to its pool. The encoding is the same. |
| The history takes the cache's free capacity (34cd8a78) | No fault. Its test of the idle size now fills the cache first, as the new rule requires. A namespace's replay scans every record of its interval, which may now be millions. Not measured. |
| The cache of attributes (b6898b9e, 1f468be1) | No fault. Two values would need one revision and one CRC-32C to be confused. An altered value caches "unknown", which passes every hint. The cache takes up to a quarter of the budget for previous values. |
| Pacing of pages (1898de60) | Only timing. A call that lacks tokens always has a timer, and urgent calls take none. A lasting delay of 1 to 3 ms from another cause holds a gateway at the paced rate until its bulk work pauses. |
| Starts by the number of active lists (b9e94f34) | **During a backlog, eight unread streams delayed every other long list by 45 s** ([N769](bugs/N769-unread-streams-hold-the-start-queue.md)). Its tests follow the new rule, and the list of another client keeps its limit of 1.5 s. |
| A replay releases its shards when it stops reading (7deb9eab) | Only timing. The same call clears `hasReservation`, so `orderReplays` runs once for each pause. |
