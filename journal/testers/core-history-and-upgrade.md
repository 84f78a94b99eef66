# A test of discarded history, power loss, refusals and the upgrade

A model tester ran the programs of 25960d19 as separate processes on 5 CPUs, and checked every response against the history of changes.
**No run lost an acknowledged write, applied a refused one, or gave a wrong list, event or revision.**

## What was run

17 runs of 2 to 18 minutes checked 4.0M responses, of which 1.4M acknowledged a change. They had 290 faults, 970 moves and splits, and 3,400 range deletes.

| Area | Method | Count |
|---|---|---|
| History | `min_retention` of 0 to 30 s and `max_history_age` of 25 to 70 s, beside resumed watches and paged lists | 1,850 expired watches, 8,100 expired reads |
| Power loss | ext4 on a simulated disk whose cache loses random unflushed sectors; also during rebuilds, and right after an erasure or an activation | 470 cuts, of which 266 lost sectors |
| Other disk faults | Write errors, stalls, full disks, rollbacks, and flipped, zeroed, truncated or removed files | 13,400 refusals for lack of space |
| Overload | Up to 9,000 closed-loop writers, beside moves, range deletes and lost majorities | 463,000 refusals; no refused write applied |
| Slow nodes | Round trips of 4 ms to 1 s, limited bandwidth, and pauses of 0.1 to 0.6 s | 5 runs with delayed links |
| Upgrade from v0.6.0 | Nodes went back and forth under faults; `finish-upgrade` under load in two runs | 5 runs |

The checker detected 23 of 25 planted violations. It missed a wrong hinted count, which it excuses because of N910, and one late event, which was not traced.

## Finds

| ID | Trigger and result | Cause |
|---|---|---|
| N910 | A watch that reaches a starting gateway before the catalog does loses its hint for as long as it is open, and a list returns all keys with an exact count. No object is omitted. 3 of 3 with a coordinator paused for 3 s, 0 of 3 without. | `Stream.Create` and `StartList` test the format version before they wait for the catalog. |
| N911 | The documents promise the activation ten minutes after the last node. Two runs stayed in format 6 for 13 and 15 minutes; a third activated 600 s after its last catalog election. | `activateVersionAfterDelay` starts again at each election and each missed probe, and logs neither. |

## Limits

- The host withheld 80 to 95% of the CPU time in several periods. Six runs had stalls of 10 to 40 s in or near those periods, which show nothing about FA1.
- The automatic activation came in the last second of its run, so only `finish-upgrade` was checked under continued load.
- TLS, skew of the wall clock, `recover`, backups and the admin promises beyond moves, drains and restarts were not checked.

## Leads

- With 5,000 writers during a rolling upgrade, 310 requests took 10.0 to 10.4 s; those logged spent it in `network_and_retries` on one shard. SIGTERM took 11 s there. It was seen once.
- In a lost majority under overload, one range delete took 27 s, of which 21 s were outside the outage of its keys. It was seen once.
- An erasure of a few MiB took 35 to 50 s, with most of its last messages about old log segments.
- With hundreds of nodes, some node may miss one of the 21 probes in every attempt, so that a format never activates by itself.
