# Finds of a model tester of the replay fixes

Tested at 63cfb215. The scripts are in `test/reproductions/replay-fixes/`. Up to four clusters shared four CPUs, so durations are high.
No lost or repeated write, wrong event or wrong expiry was found.

## N351 (delay): an unreachable shard delays the replays of a type that has no key on it

- **New in fd518f53.** Its parent passes. **Promise:** WA9, WA3 ("none depends on a shard outside its span").
- **Trigger:** on a gateway of 256 MiB, 60 watches of `pods` (512 parts) resume while all replicas of one of its shards are down. `secrets` has 9 parts on healthy shards and gets 1 MB/s of writes. Ten watches of `secrets` resume from 4 to 40 s behind, and read three times the write rate.
- **Result:** their lag grows to 46 and 49 s. After 60 s, six are still behind, by up to 29 s. In a third run the last caught up after 60 s. With the parent all are current after 30 and 40 s.
- **Cause (from the code):** the stalled replays of `pods` keep their sources, so `lacksSourceMemory` holds for every range of over eight parts throughout the outage. `Hub.admitReplay` (`internal/gateway/watch/source_limit.go`) then allows `secrets` one replay at a time. Its most advanced watcher sets the speed, and the others fall out of its log and wait for the next. The gateway read 76,000 events from history for 17,000 that it delivered.
- **Script:** `shard-outage-starves-other-replays`. All 3 runs exceeded its present limit of 50 s; they ran with one of 60 s, which the third met. The control, with the outage but without the watches of `pods`, took 35 s. With a lag of 20 s and smaller values, the watches took 40 s, and 25 s with the parent.

## Tried without a find

- `replays-under-faults` (fd518f53, 38fcbfc5), one run on 512 parts with kills, pauses, 40 moves, compactions, paused clients and progress requests. Each of 15,286 puts, half of them on two keys, was stored once at its revision. 711 watches got exactly their 2.2M events, and none stayed silent. Each of the 200 expiries was due. A run on 256 parts with puts of 200 KB passed too.
- The same with `UPGRADE=1 PARTS=12 NAMESPACE_PADDING=900 WATCHES=4 LARGE_WRITERS=2 SCRUB_SECONDS=30` (63cfb215, c1aa8981, ed9f1ca4), one run: an upgrade from v0.4.0 under load, with long namespaces, puts of 200 KB and 28 moves. The history was exact, and `kshard status` showed no problem 30 s later. Only the scrub compared the replicas.
- Replays of `secrets` beside 20 unread watches of `pods`, which stay below the limit, and 40 replays of 512 parts: all caught up in time. The parent of fd518f53 failed the latter.
- TLS (98545ef8): only read, and the three existing scripts on reloads pass.
- Not run: large writes over saturated or reset links.

## Leads

- `watches-of-many-parts-catch-up-late`: of 150 watches that were up to 30 s behind, over 130 were still behind after 30 s (2 of 2 runs), and one got nothing for 22 s. The parent and the control with 8 parts were worse: their lag kept growing. The CPUs were overloaded, so this needs an idle machine. In the control each watch read its own history, about one event per read.
- From the code: replays of a range that wait for their clients lose their sources only if that range has a deferred topic. So unread watches may cause N351 without an outage.
- From the code: at the limit, a watch from a compacted revision learns of its expiry only after its range's running replays.
