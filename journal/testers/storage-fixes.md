# Finds of a model tester of storage-fixes at 9689781

`PROGRAM=kshard-v0.4.0` runs a script with that release. None of these finds loses data.

## 1. A replica that waits for the apply budget wins elections and never serves (J21 is incomplete)
- **Promise:** LV1, P8.
- **Trigger:** J21's fault (one node's databases are frozen, its log works) with 24 shards and values of 1.4 MB. Then a healthy node pauses for 1 s.
- **Expected:** writes resume within 10 s. **Got:** 8 of 24 shards had no leader and took no put for the 20 s that the script waits, with two healthy replicas each.
- **Cause:** the stalled batches hold the node's 16 MiB of `ApplyBytes`. The other replicas have `isWaitingForBudget` and not `isApplying`, so `isStalled`
  (`raftgroup/apply.go:51`) is false. They campaign (`group.go:146`), and as winners do not transfer (`group.go:128`).
- **Repeated:** 2 of 2. **Controls:** no freeze, exit 0; the freeze with `SHARD_COUNT=8`, which stays below the budget, exit 0 (stalls under 1 s). **v0.4.0:** has it.
- **Script:** `replica-waiting-for-apply-budget-wins-elections.py`, 60 s.
- **Fix:** define a stall as 2 s in which `applied.Index < applicableIndex` without progress. That also covers `isApplyPaused`.

## 2. A range delete that has deleted keys gets the error for "Nothing changed" (caused by F33)
- **Promise:** AP3, AP7; `docs/etcd-api.md#errors`.
- **Trigger:** during `etcdctl del --prefix` over two shards, the later shard goes down, and 12 other lists wait for it.
- **Expected:** `Unavailable`. **Got:** `ResourceExhausted`, `too many requests wait for a shard ...`, after 3,968 and 6,016 of 20,000 keys were deleted.
- **Cause:** `rangeDeletion.serveCall` in `gateway/frontend` passes on `ErrShardDown` from the list of a later batch. By reading, its deletes can return it too.
- **Repeated:** 2 of 2 with all replicas killed; one run with a surviving replica got `Unavailable`. **Control** (no other lists): exit 0. **v0.4.0:** correct.
- **Script:** `refused-range-delete-has-deleted-keys.py`, 25 s.
- **Fix:** return plain `ErrUnavailable` once any delete has been sent.

## 3. A move copies one chunk for each round trip to a follower (caused by J9)
- **Promise:** MV2, "not below 4 MiB/s".
- **Trigger:** no fault and no load. Three zones with round trips of 50 ms, `move_bytes_per_second` of 8 MiB/s, and 100 MiB to move.
- **Expected:** 4 to 8 MiB/s. **Got:** 1.2 and 1.3 MiB/s.
- **Cause:** `serveNextExport` starts a chunk only after `confirmExport` of the previous one (`replica/move_source.go:147`), which defeats the pipeline of
  eight exports. A chunk is 1/128 s of the rate (`move_throttle.go:82`), so a copy gets at most 7.8 ms / round trip of its throttle.
  By calculation, the floor of 4 MiB/s becomes 0.6 MiB/s at 50 ms. Neither shard discards history meanwhile.
- **Repeated:** 2 of 2. **Control** (no delay): 7.9 MiB/s. **v0.4.0:** correct, 7.2 MiB/s.
- **Script:** `move-copies-one-chunk-per-round-trip.py`, 45 s.
- **Fix:** read the next chunk while confirmations are open (a follower must then queue them), or size a chunk by the time since the last one.

## 4. An undo fails in a shard outage above 8 s (caused by F33)
- **Promise:** P8; `outageTimeout` of 2 minutes in `tools/transfer/cluster.go:34`. The command reports its failure, and can be repeated.
- **Trigger:** during `kshard restore FILE --prefix`, the shard lacks a majority for 12 s. The command's own requests exceed the eight that may wait.
- **Expected:** it waits and finishes. **Got:** exit status 1, with 1,856 and 1,523 of 10,000 keys restored.
- **Cause:** `callEtcd` (`tools/transfer/etcd.go:110`) retries only `Unavailable` and etcd's own `too many requests`.
- **Repeated:** 2 of 2. **Control** (4 s): exit 0. **v0.4.0:** correct.
- **Script:** `undo-fails-in-short-shard-outage.py`, 30 s.
- **Fix:** retry the new refusal, also in `conditional_put.go`.

## 5. A TLS reload installs the peer certificate of another node or CA (F53 is incomplete)
- **Promise:** SE6; `docs/security.md#renew-certificates`, "not meant for that port".
- **Trigger:** node 1 gets node 2's certificate and key, or a pair from a CA that is not in its bundle. Then a peer restarts.
- **Expected:** an error, and the previous files. **Got:** `reloaded TLS files`, and no put succeeds through the restarted peer.
- **Cause:** `parseKeyPair` in `server/pki/credentials.go` checks neither the names nor the chain.
- **Repeated:** both cases in 2 of 2. **Control:** exit 0. **v0.4.0:** has it.
- **Script:** `tls-reload-accepts-foreign-certificate.py`, 30 s.
- **Fix:** at a reload, verify a peer certificate against the peer CA bundle and the host of the node's peer address, for both key usages.

## 6. A partition of the coordinators penalizes all other nodes (like N14; minor)
- **Promise:** the intent of MV11 and N14. The letter of `docs/balancer.md`, "5 s without a heartbeat", allows it.
- **Trigger:** the coordinators reach each other but no other node, three times for 7 s.
- **Expected:** no failures. **Got:** all four storage nodes and the gateway are `penalized after failure 3`.
- **Cause:** `getFailures` in `coordinator/controller/penalties.go` judges each node alone.
- **Repeated:** 2 of 2. **Control:** exit 0. **v0.4.0:** has it.
- **Script:** `coordinator-partition-penalizes-all-nodes.py`, 45 s.
- **Fix:** count no failure while most nodes are silent.
