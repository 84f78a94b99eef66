# N781: a cold start refuses requests that could have waited

**Found by** `scripts/measure_load.py cold-start --duration 30 --start-delay 20`, after [the refusal of overloads](../overload-refusal.md). **State:** open.

Each row is one run with 4M objects and 175,000 requests/s, in this order on the same data. None had a wrong answer or an unknown outcome.

| Build | `--max-in-flight` | Refused | Dropped by the generator | Slowest read, s | Last failure after, s | Within the SLO after, s |
|---|---|---|---|---|---|---|
| 91f6ae7a | 48,000 | 0 | 147,548 | 2.2 | 4 | 7 |
| With refusals | 48,000 | 85,678 | 178,809 | 2.9 | 6 | 8 |
| With refusals | 200,000 | 166,950 | 0 | 3.3 | 6 | 9 |

- **Likely cause:** a shard's queue counts as overloaded after 1.5 s of service, and the caches need longer to load. The gateway does not know that the capacity is about to rise.
- **Not tried:** a longer time before the first refusal, which would delay the refusals of a lasting overload too, or no refusals while a replica reports that it loads its cache.
- **Why the refusals stay:** without them, overloaded storage nodes complete 17 to 27% of their capacity and leave outcomes unknown ([D36](D36-overload-collapses.md)).
- **Test:** `TestKnownIssueShortOverloadOfAColdStartIsRefused` is the expected failure, on a scripted shard.
