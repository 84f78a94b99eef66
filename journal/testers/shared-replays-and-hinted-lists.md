# A model tester's record of shared replays and hinted lists (91f6ae7a)

The checker compared each response of real processes with the full history. It covered writes, compares, pages, hints, watches, expiry, range deletes and the order of revisions.
All nodes and the clients shared 3 CPUs.

## Runs

Eleven runs of 100 to 300 s had **no lost write and no wrong answer**. Nor had three shorter runs, of which two had many splits.

| In the eleven runs | Count |
|---|---|
| Acknowledged changes, reads, watch events | 1.04M, 1.17M, 8.9M |
| Kills, restarts, pauses, partitions, lost majorities and empty disks | 204 |
| Moves and splits, range deletes | 272, 1,213 |
| Streams that caught up in bursts of resumed watches | 1,372 |
| Hinted pages that ended early | 2,883 |
| Expired watches, expired keys | 452, 113,000 |

They included caches of 1 to 16 MiB, values of up to 1.4 MB, various HTTP/2 windows, slow readers, 600 writers without a pause, 500 unindexed lists at once,
a `max_history_age` of 40 and 60 s, erasures, and an upgrade from v0.6.0. A further run with Go's race detector reported no race.

## N830: a range delete restarts the 45 s wait of queued lists

- **Promise:** a list waits at most 45 s for its start. The result is a delay, in an overload.
- **Trigger:** 1,500 unindexed hinted lists without a limit, over 100,000 keys. At second 25, a range delete takes 3 s.
- **Result:** about 940 lists fail after 70 to 77 s, beyond an API server's timeout. The longest wait was 77 s in three runs, and 50 s without the delete.
- **Cause, by reading:** since [N771](../bugs/N771-lists-hold-turns-during-a-range-delete.md), `waitForDeletions` releases the turn, so the whole queue passes into that wait.
  Both `awaitStart` functions then pass a new `maxStartDelay`, instead of the remainder since `requestTime`.

## N831: resumed watches stall during a split into many parts (cause unknown)

Bursts of about 130 watches, mostly of pods, resumed while `kshard split pods` made 30 to 39 parts again and again. There was no fault.
In two runs, some watches without a hint got no event for over 10 s, and filtered ones for up to 46 and 55 s. Without the splits, the longest wait was 8 s.
In a run with faults, watches without a hint got their first event only 5 to 8 s after a split of 22 s had ended.
The CPUs were saturated, so this may be a lack of capacity, or a form of [N763](../bugs/N763-recent-watch-waits-for-an-old-pass.md). It was not compared with v0.6.0.

## Leads

- `deletionDeadline` keeps running while a list is queued again, so a second short range delete 20 s later would fail the list at once (by reading).
- With 600 writers, a watch at most 30 s behind needed 47 s to catch up.
- TLS, empty values, and round trips above a millisecond were not tested.
