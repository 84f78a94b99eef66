# J12: a range delete is not atomic

**Found by** the project's earlier reviews, and reproduced by a model tester. **State:** fixed from format version 5.

- **How it showed:** a list beside `etcdctl del --prefix` saw a part of the keys, and a cancelled call left a part. Kubernetes sends no such call.
- **Cause:** the gateway deleted batches of 128 keys, and nothing else knew of the deletion.
- **Fix:** a [two-phase commit](../../docs/architecture.md#moves). Each key keeps its own revision, and no read is served between the commit and a shard's last delete.
- **Revised:** refusing every read there was a wrong answer, since nothing had been compacted. Only current reads and backups now avoid those revisions, and a read that
  names one (`ScanRequest.IsPinned`) gets the state that the events give. Answering as empty would contradict the later DELETE events. One shared revision would need an unbounded watch response.
- **Tests:** `TestRangeDeletion` of `test/operations`; `range_deletions_test.go` of the simulation and of its hazards. A third of the seeds send range deletes.

## Cost

- The range is unavailable during the deletion, and an operator cannot stop a committed one. Lists of it, and `kshard status`'s key counts of its routes, wait or are stale.
- Revisions inside a deletion are unreadable for its keys. `TestRangeDeletion` has that as an expected failure. The state there would be a part of the deletion, and any other would contradict the watch events.
  A tester's history checker reads at the revisions of random earlier responses, and reports this as a needless expiry: once in a run with 102 range deletes at 0d1ddf6.
  With 388 deletes it reported 12. The six that it printed all lay between a deletion's commit and its response.
  At f1a2bdc, four runs with 343 deletes had 19 such reads and no other violation. Each named a revision between the request and the response of a deletion that overlapped its range.
  Two runs without range deletes had no violation.
- A range delete waits for moves of its keys, and for other range deletes on its shards.
- Each one raises the bounds of all keys, so the next read on every shard waits for a round.

One run of each with etcdctl, on three nodes and two shards of one busy machine:

| | v0.4.0 | With the fix |
|---|---|---|
| A range of 3 keys, including the start of etcdctl | 15 ms | 59 ms |
| 400 such calls, 64 at a time | 421 a second, of which some failed | 23 a second |
| 60,000 keys on two shards | 12.1 s | 6.2 s |

## Designs

| Design | Verdict |
|---|---|
| Refuse ranges of several keys | It breaks a documented procedure. |
| Continue after a cancel | Lists still see a part, and a gateway's crash still leaves one. |
| One log entry for the range | It covers one shard, and its memory in a replay is unbounded, as in [F4](F4-previous-values-exceed-memory.md). |
| Fence the range, and give all tombstones one revision | It needs a closed revision for each range, and a large deletion would expire its watches ([F40](F40-imported-range-delete-blocks-watch.md)). |
| Fence the range, and answer reads inside the deletion as empty | A watch from such a list would get deletes of keys that the list lacked. |
| Fence the range, and refuse reads inside the deletion | Built. The other verdicts come from reading. |

## Revisions inside a deletion cannot be readable

Let a deletion remove key a at revision Ra and key b at Rb > Ra, as AP9 promises. A list of both at Ra has three possible answers:

| Answer | What it breaks |
|---|---|
| Only b | Atomicity: it is a part of the deletion. |
| Neither key | List, then watch: the watch from Ra + 1 deletes b, which the list lacked. |
| a, with or without b | P3: the watch from Ra + 1 never deletes a. |

Only a refusal remains, which P4 allows. It uses the error of a compaction because clients answer that with a new list.
Equal revisions would avoid it, but give up AP9, and need one watch response for a deletion of any size.

- **Tried:** serving only reads at an explicit revision from the stored state, while current lists and backups still avoid the interval. `range-delete-is-not-atomic.py`, which passes no revision, still passed.
  But `TestRangeDeletion` listed 3 of its 4 keys, and seed 8 of the simulation broke `partial-range-deletion`. An API server passes on its clients' revisions, so they could get such a list too. The change was dropped.
- **Not built:** keeping those revisions out of response headers. The deletes' own events name them, and a put of another key must answer with its revision (AP6), so
  all other shards would have to stop writing, against P5. A read may also name a revision that no response had (LI2), as the tester's checker does.

## What the first design missed

- A follower without the fence answers reads from the sequencer's bounds. The commit's revision therefore raises the bounds of all keys.
- A move copies the history inside a deletion, so it must copy the hidden intervals too.
- Requests that retried against the fence would fill the gateway's window for the shard. They wait outside it.
- The simulation found wrong counts in 3 of the first 45 seeds. The fence counted at `MaxRevision`, and the store cached that count for all later revisions.
  `TestCountOfTheLatestStateIsNotCached` shows it.
- A review found three more gaps. Fixed timeouts left too little time on slow links. `backup --revision` failed inside a deletion, which is where an undo looks.
  Continuous small deletions could starve lists and moves, so a list now keeps its snapshot while it waits, and a move can queue behind a deletion.

## Watches and watch caches

A watch gets each delete with its own revision, once and in order, which is what P3 and AP9 promise. etcd gives them one revision and one response.
An API server's cache can serve a list between two of them with either store: `watchCache.processEvent` takes the lock, applies one event and wakes the waiting lists.
That was read in k8s.io/apiserver 0.37.2, and not run. No store can prevent it, so the manual says so. With kshard such a list is the state at its revision, and a
consistent list that starts after the reply waits for all deletes.

## The test without the fix

With the atomic path disabled, `TestRangeDeletion` fails: its backups have 376 objects instead of 577, and 8,065 instead of 193. Its check of each revision then
lacks the logged commit. With the revision before the first delete in its place, that check fails too.
