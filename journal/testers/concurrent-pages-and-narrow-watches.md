# A model tester's record of concurrent pages, consecutive deletes and narrow watches (b09adda7)

The checker compared each response of real processes with the full history. It also compared restored backups with it, for the types that were deleted repeatedly.
Up to three clusters shared 4 CPUs with a test suite, so the delays are upper bounds. The last run used 337648b9.

## Runs

Sixteen runs of 80 to 110 s had **no lost write, no wrong answer, no hang and no crash**.

| In all runs | Count |
|---|---|
| Acknowledged changes, pages of lists | 1.27M, 210,000 |
| Watches, their events, their progress notifications | 384,000, 7.2M, 1.8M |
| Kills, restarts, pauses, partitions, resets and lost majorities | 199 |
| Moves and splits, range deletes | 371, 1,971 |
| Single backups, those that started again because of a range delete | 161, 115 |
| Clean stops of a continuous backup | 29 |
| Compared restores of single backups, and of continuous ones at a revision in or near a delete | 28, 28 |

| Subject | Load |
|---|---|
| Pages | Up to 39 parts, values of up to 600 KB among small ones, splits and moves meanwhile, and an upgrade from v0.6.0 |
| Consecutive deletes | 2 to 14 types were filled with up to 5,000 keys and deleted without a pause. A backup took at most 7 s, or 22 s with a shard down. |
| Narrow watches | Up to 30,000 watches of keys, short prefixes and namespaces, on one or two gateways. One run added about 180 overlapping ranges. |
| Replays | Bursts of about 250 resumed watches while pods had 30 to 39 parts. They caught up within 5 s. |

## Observations

- In two runs, loaded gateways withdrew for lack of CPU time in favour of a lightly loaded one that the clients did not list, and requests stalled for up to 31 s.
  That is N880 to N882. A similar run after the detector's removal stalled for at most 0.7 s.
- With a `min_retention` of 0, a compaction to nearly the current revision during a move, or within a second after it, expired 2,880 open narrow watches. The expiry is explicit.
  With 15, 25 and 30 s, no such watch expired.

## Leads

- Waiting range deletes seem to start in no fixed order. With 14 clients and up to 4,000 keys each, the slowest call took 43 s. This was not compared with an earlier build.
- A continuous backup takes a base only at a sample that falls between two deletes. With `--base-interval 5s`, two bases were 16 s apart.
- No metric shows that a feed has read a backlog, so the runs do not show how often that code ran, or whether the limit for replays was reached.
- TLS, slow links, deletes of over 5,000 keys, standbys and more than 30,000 watches were not tested.
