# A model tester of the core: torn writes, delayed links, idle TLS connections and late headers

The tester wrote none of this code. It ran real processes on 3 cores of a shared machine, from d7491697 to 18698036.
It found no lost write and no wrong answer, one outage and one needless expiry.

## Finds

| ID | Finding | Repeats |
|---|---|---|
| [N601](../bugs/N601-cold-leader-keeps-slow-disk.md) | A cold leader with a slow disk stays for 18 to 23 s, and its shard takes no put for 13 to 18 s. v0.6.0 replaces it in 3.5 s. | 3 of 3, the last at 18698036 |
| [N602](../bugs/N602-defragment-expires-running-lists.md) | Defragment expires the running lists at the compaction revision. | 5 of 6 rounds |

## Records

The load and the checker are the earlier testers' `record-check`, which compares each response with one watch of all keys. It detected 24 of 25 planted
violations, and missed a false watch expiry, so its evidence on LW2 is weak. Moves, splits, index changes and compactions ran beside all records but the second.
All had range deletes, TTLs, hints and resumed watches. Faults lasted 110 to 170 s in each.

| Subject | Faults and settings | Acknowledged changes | Result |
|---|---|---|---|
| Baseline | 21 kills, stops, pauses, throttles, cuts and cold starts; erasures | 73,611 | No violation |
| TLS across idle closes | 36 idle periods of 14.5 to 16.5 s in 10 minutes; `max_history_age: 40s`, `min_retention: 20s` | 22,391 | 513 expiries, none early; see note 1 |
| Torn writes | ext4 on a device that stops during a flush and reverts 2 to 90% of the unflushed sectors: 9 times on all nodes, 7 times on one | 37,604 | No violation and no operator action |
| Delayed links, TLS | Up to 15 ms each way on every link, 20 to 400 ms on one; pauses of 50 to 180 ms in a loop | 23,090 | No violation |
| 250 clients | Absences of 15 to 22 s, and one restart right after `--wait-until-safe` | 148,845 | See note 2 |
| Long lists | Delayed coordinators, values up to 80 KB, nodes of 256 MiB | 14,015 | No violation; 2,864 pages had a late header |
| All nodes built with `-race` | 10 shards; 5 cold starts and 3 wipes | 6,135 | No race; memory was not checked |
| Upgrade from v0.6.0 | 46 faults on mixed programs and after `finish-upgrade`; `max_history_age: 45s` | 25,422 | No violation |
| Defragment after each Compact, at 82a81c1c | 17 kills, stops and pauses | 28,523 | N602; 16 watches expired with R+1 as their compact revision, which the checker did not allow |
| At 18698036 | 4 torn writes, a slow disk, 3 throttles, 2 restarts after `--wait-until-safe`; `max_history_age: 90s` | 47,294 | No violation |

Together they checked 1.29M responses against P1 to P4, P6, P8, FA1, FA6, AP1 to AP6, LW1, IX1 to IX4 and the memory limit.

1. The checker reported five TTL expiries, all at one time, as up to 3.7 s late. It knows only an upper bound of that time, and the load was idle. This was not repeated.
2. It reported 356 keys as unexpired. The check took the end of a slow final watch for the time of its revision. It was corrected, and later records had no such report. This record was not repeated.

## Leads

- N601 should grow with the shard, and also follow from a slow CPU. With 400,000 small objects, a throttled cold leader stayed for 2 to 10 s.
- After repeated power losses of all other nodes, a gateway without a fault of its own withdrew with a score of 0, once for 31 s (at d7491697, before the fix of E40).
- Not tried: clock skew, a control group's CPU quota, a storm of relists at full size, and the bulk window on links with jitter.
