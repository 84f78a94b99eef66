# Finds of a model tester of the gateway fixes

Tested at 355d731. The scripts are in `test/reproductions/gateway-fixes/`. "The earlier build" is the parent of c6f381b, which also lacks 9648a9e.
Up to five runs shared four CPUs, so durations are high. No lost write, false refusal or wrong event was found.

## N301: watches of a split type that resume from compacted revisions exceed the gateway's memory

- **Severity:** outage. **Promise:** B2, P9. It is another case of what c6f381b fixed.
- **Trigger:** `pods` has 512 parts, and 3,000 watches resume on a gateway of 256 MiB, each from its own compacted revision.
- **Result:** 417 and 421 MiB resident. The last watch was told of its expiry after over 60 s, and puts of another type took up to 4.9 s. A gateway of 1 GiB stayed at 735 MiB. The earlier build had 530 MiB.
- **Cause:** `watcher.handleCompaction` (`internal/gateway/watch/watcher.go`) expires only the watchers at or below the failed read's start. It moves each other one with `openTopic`, which lacks the limit of `findStartTopic`, so each gets its own topic of 512 sources.
- **Script:** `compacted-watches-of-many-parts`, 2 of 2 runs. The control, without the compaction, had 85 MiB.

## N302: long replays of a split type exceed the gateway's memory

- **Severity:** outage. **Promise:** P9. It is another case of what c6f381b fixed.
- **Trigger:** as in N301, with 20 MB of history and no compaction. All clients read at full speed.
- **Result:** 323 and 324 MiB of 256. Puts of another type took up to 3.6 s.
- **Cause (from the code):** a watcher that falls out of a shared log calls `openTopic` in `watcher.resume`, without the limit.
- **Script:** `long-replays-of-many-parts`, 2 of 3 runs. The third was shorter, ran beside four others, and had 226 MiB. The control, without the split, had 156 MiB.

## N303: replays of one split type get ordinary watches refused, also those of other types

- **Severity:** outage, new in c6f381b. **Promise:** B2, P9. `docs/flow-control.md` names the limit, but not that resumed watches of one range reach it, nor that one range can take all of it.
- **Trigger 1:** 1,000 watches of `pods` (512 parts, 2 MB of history) resume from random revisions, 5 ms apart, on a gateway of 256 MiB. All read at full speed. 277 and 356 were refused with `limit of watches on ranges with many parts`.
- **Trigger 2:** 150 clients resume one watch each, from descending revisions, and read nothing. 66 are accepted. Another client's new watch of `secrets`, which has 9 parts and needs 512 bytes of that limit, is refused. A new watch of `pods` without a start revision gets its first event after 10 to 12 s, since it has to replay their history.
- **Cause:** `Hub.findStartTopic` (`watch_limit.go`) has one limit for all ranges and owners, which is 66 topics here. A watch can share only a topic whose log starts at or before it, and logs are trimmed as they advance, so late arrivals find none and are refused instead of queued.
- **Scripts:** `resumed-watches-are-refused` and `unread-replays-block-new-watches`, each 2 of 2 runs. Both controls pass; the first ran with 400 watches, 12 ms apart, which the split type also serves. With trigger 2, the earlier build refused nothing and delivered both events within 0.2 s. With those 400 watches it refused none either, but was slower than the current one.

## N304: after one connection reset on a busy link, large puts stall for 15 s

- **Severity:** outage, new in 9648a9e. **Promise:** P8, and "a request stalls for at most 10 s" (`docs/failures.md`). `docs/liveness.md` names the 15 s, which contradicts that.
- **Trigger:** 20 to 32 clients repeat puts of 900 KB over a link of 8 MB/s to the storage nodes. The gateway's peer connections are reset once, and reconnect at once.
- **Result:** one or two puts take 15.4 to 15.7 s, while all others stay below 10 s. At 25 MB/s with 40 clients, one took 12.6 s.
- **Cause:** `operation.shouldDelayCopy` (`internal/net/shardclient/operation.go`) delays the copy while `GetUnsentBytes` is at least the value's size, also after `ErrDisconnected`, when the write is known to have left the queue. Later writes keep the queue filled until the bound.
- **Script:** `reset-delays-large-puts.py`, 6 of 8 runs with 20 to 40 clients. The control passed 2 of 2, and the earlier build 3 of 3.

## N305: a reload keeps trusting a client CA that the operator has removed

- **Severity:** other (security), new in ad348ad. **Promise:** `docs/security.md`: "to withdraw a certificate, replace the CA". The numbered procedure, which also replaces the node's certificate, is not affected.
- **Trigger:** the client port's `--trusted-ca-file` is replaced with a new client CA, and the gateway keeps its own certificate, which its clients still trust.
- **Result:** the withdrawn client certificate still connects and writes, and the new one is refused, until a restart. The node accepts the same files at its start.
- **Cause:** `Credentials.readFiles` (`internal/server/pki/credentials.go`) verifies the port's own certificate against the CA file for its clients, and discards the whole reload, also if only the CA file has changed.
- **Script:** `reload-keeps-withdrawn-client-ca.py`, 2 of 2 runs. The control, with a restart, passes. So does v0.4.0 without one.

## Tried without a find

- `write-outcomes-under-faults` (a877374, 9648a9e), one run: 97,329 puts, 1,861 of them large, through six outages of a shard's majority of 8 to 12 s, pauses of the gateway, moves and range deletes. None of the 5,046 refused puts was stored, and each confirmed one was stored once, at its revision.
- Large puts on a full link, while a storage node is killed or cut off from the gateway: none took over 7 s.
- Shared replays of 256 parts beside a compaction and up to 30 moves: no wrong expiry, and exact event counts for those that finished. 623 of 1,000 were still replaying after 60 s.
- 400 clients with puts of 15 KB on a congested link (54e2ecc): no call failed.
- Only read, not run: ffd9cad, 51f8c14, 5d893b9, 27bece7, the end of a fill in f8a1daf, the fix of N207, and over 1,024 concurrent lists.

## Leads

- A replay of 512 parts needs about 500 history reads for each topic and round, so 400 resumed watches on 2 MB of history took about 30 s, and under 10 s without the split.
- With 1,000 clients that put 60 KB each over 8 MB/s to a gateway of 256 MiB, 1,702 of 3,224 calls failed, the first with `ENHANCE_YOUR_CALM` after 1.5 s. One run, without a comparison.
- On a link of 4 MB/s, large puts took up to 12 s beside moves or range deletes, without a control. `operation.send` discards a late refusal, and then counts it as proof that the queue still drains.
- From the code: beside a hung gateway, a Compact that arrives during another waits up to 4 s, and `docs/etcd-api.md` says 2 s.
