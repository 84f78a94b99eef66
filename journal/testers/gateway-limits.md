# Finds of a model tester of gateway-limits

The scripts are in `test/reproductions/watch-fixes`, because they extend its `watch-check` program. The causes come from reading the code; no patched build has confirmed them.

## N191: unread watch responses retain whole topic logs, and take a gateway past its memory limit

- **Severity:** outage. **Promises:** P9, FC1, WA4.
- **Trigger:** unread responses that were created at different times, on a busy type.
- **Cause:** `watcher.sendEvents` (`internal/gateway/watch/watcher.go`) puts `log.events[start:end:end]` in the response. The subslice keeps the whole backing array, and so all its events, alive after `eventLog.trimToOffset`. Only the response's own events are charged.

| Script | Clients | Peak resident size at a limit of 256 MiB | Control |
|---|---|---|---|
| `unread-stream-exceeds-gateway-memory` | One unread stream with 150 short watches | 630 MiB (compressible values) and 885 MiB; it grows linearly, while `kshard_watch_unread_bytes` is about 1 MB | 72 and 75 MiB |
| `slow-watchers-exceed-gateway-memory` | Slow readers that connect 150 ms apart, with up to 1,000 puts/s of 20 KiB | 326 and 299 MiB | 88 MiB |

## N192: a flood of one key gets concurrent reads of another key refused

- **Severity:** other. **Promises:** P9, and `docs/flow-control.md`: "a flood of a few keys gets no other key refused".
- **Trigger:** 6,000 callers read one ConfigMap of 20 KB. Three callers read a second key at once, in the same namespace and on the same connection.
- **Cause:** `pendingLimiter.tryAcquire` (`internal/gateway/frontend/pending.go`, e038271) puts the second open call of any key in the flood's flow.
- **Script:** `flood-of-one-key-refuses-shared-key`. Two runs had 34 of 96 and 21 of 87 calls refused, and none for keys with one caller. A third was inconclusive: it completed one round of three calls, without a refusal. The script now reports that as a setup error.
- **Control:** with the flood in another namespace, 0 of 90.

## N193: an outage of shards that all gateways share makes all busy gateways withdraw

- **Severity:** outage. **Promises:** P5, LV4, LV7.
- **Trigger:** two of five storage nodes are dead, so some shards are down. A third pauses for 1.5 s. Two gateways have clients, and one is idle. Both busy gateways close their connections for about 2.3 s at each pause, so puts to shards with a majority fail. The clients of the script list one gateway each.
- **Relation to the known issue** "All gateways withdraw while most nodes are down": five of eight nodes and a majority of the coordinators run, and the log has `is_isolated=false`.
- **Cause:** `Withdrawal.updateScores` and `sendQueries` (`internal/net/health/withdrawal.go`). The dead shards keep `slowAge` above `slowDelay`, and make every answer conclusive. A further slow shard then counts after 0.9 s instead of 4.9 s. Another gateway answers with a lower score, since `getMaxLatency` trusts a measurement for `maxAge` (1.2 s) plus 0.75 s.
- **Script:** `second-shard-outage-withdraws-gateways`. 3 of 3 runs had 20 withdrawals in 10 pauses, and about 9,900 failed puts to healthy shards. v0.4.0 had 17, so it is no regression. With all gateways busy (`BUSY_GATEWAYS=678`), one run had 2.
- **Control:** without the dead nodes, no withdrawal. Nor with `KILLED=5 PAUSED=4`, `KILLED=3 PAUSED=2` or `KILLED=none PAUSED=45`, in one run each.

## Tried without a find

- `event-chains-under-faults`, one run of 60 s: 40 fast, pausing and resuming watchers of events up to 1 MiB, through moves, kills, pauses and 979 bookmarks, with updates of a StorageVersionMigration key. No gap, duplicate, expiry or wrong bookmark.
- 4,000 replays and 800 lists on four dead shards, one with the migration type: lists and replays of healthy shards took under 0.6 s.
- A fast watcher beside 40 to 80 lagging ones on links of 1 to 10 Mbit/s lagged by at most 0.1 s.
- Only read, not tested: f162e09 with a stale view, and 8aa51a5, ab111c2, 44853a2 and the page queue of d5bfafb on distant or saturated links.

## Leads

- `KILLED=none PAUSED=345` withdrew both busy gateways for 5 s with `score=0` in one of two runs. Shared stalls seem to count toward `flappingCount`.
- 80 watchers of 500 KiB events, each with a link of 1 Mbit/s, got about 5 events/s together, of 20 that the links allow. A slow client with a sufficient link may wait in their class.
- Slow readers of 500 KiB events that connected 100 ms apart cut a fast watcher from 100 to 2 events/s, in one run. It resembles the known issue, but they did not become slow at once.
- Since f162e09, a resumed watch appears to get no event, even a buffered one, while the coordinators are down.
