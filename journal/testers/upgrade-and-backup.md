# Finds of a model tester of upgrade-and-backup

Tested at 46b2496. The scripts are in test/reproductions/upgrade-and-backup.

## N151. `shard add` during an import makes the import hang and fail later (regression of F56's fix)

- **Severity:** outage of the migration. The import stops following without a message, and fails after 2 minutes. If the API servers have been killed by then, they stay down until the operator returns them to etcd or copies everything again.
- **Promises:** IM2 (it can follow etcd for any time), OP5.
- **Trigger:** `kshard shard add` (exit 0) after the import has begun. The import then follows etcd for `min_retention` after its copy: 30 minutes by default, 5 s in the script. No fault.
- **Expected:** exit 0, 15 s after the cut-over. **Got:** exit 1, `shard 3 answered "not owner"`, with advice to check the endpoints and coordinators.
- **Cause:** `discardHistory` (internal/gateway/ingest/amendment.go) calls every shard of the current view. Only `beginIngest` gives a shard the ingest's ID, so `amendIngestCommand.apply` (internal/replica/ingest_amendment.go) answers `StatusNotOwner` on a later shard for good.
- **Script:** `shard-add-fails-running-import.py` (130 s).
- **Repeated:** 2 of 2, and once in a random run. The control (no new shard) and v0.4.0 pass.
- **Possible fix:** call only the shards that own a span. No span moves during an ingest.

## N152. A lossless catalog recovery during a move reports lost writes (regression of F7's fix)

- **Severity:** other (false alarm). `--wait-until-safe` fails until the operator moves a fork away, and the fork keeps the disk space of the whole replica.
- **Promises:** RC4, RC6, OP2. docs/disks.md says of this alarm: "Writes were lost."
- **Trigger:** two of three coordinators lose their disks while a move copies. The catalog is recovered by the documented steps.
- **Expected:** no alarm, since the plan says "with all its writes" of both shards, and all keys are there. **Got:** "the replica of shard 2 on node 5 had committed writes that its group has lost", and `fork-shard-2-*` on one to three nodes.
- **Cause:** `AdoptSeed` (internal/replica/recovery.go) returns `hasDeletedKeys` for the destination's partial copy, although the source has all its keys. `createSuccessor` (internal/raftgroup/recovery.go) then keeps a fork, which raises `unknown_entries`.
- **Script:** `recovery-during-move-reports-lost-writes.py` (50 s).
- **Repeated:** forks in 2 of 2, and twice in random runs. `--wait-until-safe` failed in 1 of those 2; in the other it exited 0 directly after the start, probably before the alarm arrived. The control (the move finishes first) and v0.4.0 pass.
- **Possible fix:** keep no fork for the partial copy of a move whose source has a majority in the plan. Otherwise name the fork in the plan, and give its alarm another text.

## N153. An undo cannot restore an object at the size limit, and stops there (regression of F10's fix, like N45)

- **Severity:** other. The command fails at each repetition, and omits all later objects and the Namespace. The window is a few bytes wide.
- **Promises:** UN1, UN4.
- **Trigger:** the largest object that a creation (a put on the condition `mod_revision = 0`, as kube-apiserver sends it) can store. Its namespace is deleted and restored with `--namespace`.
- **Expected:** exit 0 and 3 keys. **Got:** exit 1, `request is too large`, and 0 keys.
- **Cause:** `putIfUnchanged` (internal/tools/transfer/conditional_put.go) compares with the read revision in place of 0. That varint makes the request up to 7 bytes longer than the original. An object from a plain put has a window of its key's length more.
- **Script:** `undo-refuses-object-at-size-limit.py` (10 s).
- **Repeated:** 2 of 2. The control (100 bytes less) and v0.4.0 pass.
- **Workaround (not run):** raise one gateway's `--max-request-bytes`. **Possible fix:** exempt the conditions from the limit.

## N154. With four or more endpoints, `backup --skip-unreachable` never skips a shard that refuses at once (regression of N42's and N116's fixes)

- **Severity:** outage of the repair tools. The command fails after 2 minutes, and advises checking the endpoints. With 8 endpoints, an undo and the plan of `recover shard` for another shard fail in the same way (once each), so that shard stays down.
- **Promises:** BK6, RC2.
- **Trigger:** a catalog recovery has lost one shard, whose keys are refused until `recover shard --backup` or `--empty`. `--endpoints` lists 4 gateways. No load and no further fault. By reading, an interrupted `recover shard --backup` leaves the same state.
- **Expected:** exit 0 after 10 s, without those keys. **Got:** exit 1 after 120 s, and no file.
- **Cause (by reading; the dependence on the endpoints confirms it):** each `Unavailable` makes `attemptCall` (internal/base/admin/selector.go) probe all endpoints again, ten times a second. That exceeds `minTransferBytes`, so `waitForIdleTime` (traffic.go) takes the retries for a transfer, and `WithConnectedTimeout` never ends.
- **Script:** `partial-backup-fails-beside-unfilled-shard.py` (130 s).
- **Repeated:** 2 of 2 with 4 endpoints, 1 of 1 with 6, and 0 of 1 with 3. The control (one endpoint) and v0.4.0's command pass.
- **Related:** beside an ordinary dead shard with waiting lists, the backup succeeded but took 17 to 37 s, against 11 to 12 s on v0.4.0.
- **Workaround:** pass one endpoint. **Possible fix:** count only the bytes of calls that are still open, or keep the gateway after its own refusal.

## Runs without a find

The machine was heavily loaded, so no latency was judged.

- 13 runs of `random-operations.py`, of 4 to 7 minutes, in four layouts, from v0.3.0, v0.4.0 and this release. They had upgrades, returns to the earlier release, activations, moves, replacements of nodes and shards,
  changes of roles, erased and copied disks, restarts of all nodes, kills, pauses and, in four runs, partitions. Nine also killed a node directly after each `--wait-until-safe`. Each backup was restored by one of the two releases and compared.
  No violation and no lost key. Two runs failed on a mistake of the harness (SIGTERM before the handler exists), and one on the known wait of a copied disk for peers of v0.3.0.
- 10 returns to v0.4.0 or to `--max-format-version 4` that raced `finish-upgrade`. 9 activations under load, beside a move and a repair. 1 automatic activation during an import.
- Data directories of v0.1.0, v0.2.0 and v0.3.0 after a load with moves and compaction, each with a move requested just before the stop and with a lagging replica. Their backups pass `--verify-only`.
- Import, backup, restore and undo in 7 pairs of command and cluster releases (v0.2.0's command has no undo).
- 8 imports with kills, erased disks, replaced nodes, aborts, repeats and catalog recoveries; 1 with corrected deadlines; 1 repeated from an etcd with lower revisions; 2 from an etcd with a learner.
- 36 rounds of lost disks, with the recoveries of shards or the catalog that they needed, during moves, drains and removals, some in mixed clusters, and 5 mixed clusters with five replicas.
- Replacement of all coordinators while other nodes were down or paused. Growth from 1 to 5 coordinators and back to 3. 12 changes of addresses. Upgrade, renewal and replacement of the CA under TLS.
- Restore at 500 kbit/s, export at 1 Mbit/s and import at 2 Mbit/s, of 12 MB.

## Leads

- A removed node that starts together with other removed nodes may not rejoin, and logs nothing (3 of 3; v0.4.0 0 of 1). It does rejoin alone. Probably `maintainRegistration` sets `wasRegistered` from a stale state of one of the others.
- An import of 12 MB at 700 kbit/s fails with `context deadline exceeded` (once; not compared with v0.4.0).
- An undo of a key with the maximum TTL fails with `too large lease TTL` (once), since it adds 10 to 20 s.
- `recover shard` prints a plan and a code during an import, and refuses only at `--confirm`.
- docs/configuration.md gives 4 as the default of `--max-format-version`. `/dev/shm/kshard-*` is a directory, so a plain `rm` does not delete it.
- By reading: a new leader sends `StatusAlteredValue` (`newRetryReply`) in format version 3. A gateway of v0.3.0 does not retry it, and answers `Unavailable` to an applied write with `prev_kv`.
- By reading: a waiting `shard remove` prints `done` if that shard is recovered meanwhile, although the successor still has the keys.
- By reading: an import reads the format version and the retention only at its start, so it cannot correct a TTL after a later activation.
- Not run: kube-apiserver, a power loss that drops the page cache, zones, and more than 60,000 objects.
