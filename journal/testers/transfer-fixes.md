# Finds of a model tester of transfer-fixes at 482e2e2

`KSHARD=kshard-v0.4.0` runs a script with that release. Paths are below `internal/`.

## 1. A hung etcd member hides a running API server from the import (remainder of F13)
- Promise: IM4. docs/migration.md excepts only an API server that reaches no working member.
- Trigger: an idle API server with all three etcd endpoints was not stopped. One follower gets SIGSTOP. `--source-endpoints` names the other two members (the documented example also names two).
- Expected: the import waits. Got: exit 0 without a warning. The API server then acknowledges a Namespace that kshard lacks.
- Cause, by reading: the API server's round-robin calls wait at the hung member for up to 40 s (its keepalive), which exceeds the quiet period. The monitor probes only the listed endpoints (tools/transfer/etcd_monitor.go:80), and only a member's return restarts the period, not its failure.
- Repeated: 5 of 5. Control (no pause): 1 of 1 passes. v0.4.0 has it too.
- With all members listed (`ALL_ENDPOINTS=1`), 0 of 15 pauses led to exit 0. One opened the cluster and then failed with `was then written to etcd`, which needs a new cluster.
- Fix: probe every member of MemberList, or warn about unlisted ones. Start the quiet period no earlier than about 45 s after a member's first failed probe.
- Script: `paused-etcd-member-hides-api-server.py`.

## 2. An isolated etcd follower extends the cut-over's outage to minutes (caused by F14)
- Promise: IM2, IM5 ("15 s, or longer with millions of keys"; no action if an etcd member fails).
- Trigger: 200,000 small keys. One listed follower of three is cut off from its peers, and still accepts clients.
- Expected: about 15 s. Got: 124 s and 223 s, during which every API server is stopped. The time grows with the page count.
- Cause: the final comparison (tools/transfer/import_cutover.go:77) uses the round-robin client. Every third call waits about 7 s at the isolated member before `callEtcd` (etcd.go:97) retries, so each page costs about 7 s. The 223 s run also compared all values first, as follows an interruption of the watch.
- Repeated: 2 of 2. Control: 15.3 s. v0.4.0: 22.1 s.
- Fix: read through the member that the monitor knows to work, as `correctDeadlines` does.
- Script: `isolated-etcd-member-prolongs-cutover.py`.

## 3. Over a slow link, `backup --skip-unreachable` omits healthy shards (remainder of F8)
- Promise: BK6.
- Trigger: 8 healthy shards of 4 MB each, and 4 Mbit/s between the command and the gateway. No fault. At 8 Mbit/s it passed (2 runs), but took twice as long as a plain backup.
- Expected: 128 objects. Got: exit 0 with 64, and warnings that four shards were unreachable. A plain backup through the same link saves all.
- Cause: `findUnreachableSpans` (tools/transfer/partial_backup.go:27) probes with 8 concurrent full pages of over 2 MiB on one connection. Their transfer counts as the shard's time, since the small pings still pass.
- Repeated: 2 of 2. Control (no rate limit): passes. v0.4.0 passed in 1 of 1.
- Fix: probe with one key and no value.
- Script: `partial-backup-over-slow-link-omits-healthy-shards.py`.

## 4. `restore --prefix /registry/ --overwrite` releases the cluster IP of a live Service (sibling of J14)
- Promise: UN3, and the reservation of cluster IPs in docs/undo.md.
- Trigger: kube-apiserver 1.34. A Service is deleted after the backup, and another gets its cluster IP. The undo's selection includes `/registry/ipaddresses/`.
- Expected: the address stays allocated. Got: the command exits 1 for the `conflict` of the old Service, but has overwritten `/registry/ipaddresses/10.0.0.51`, which now names that absent Service. The API server deletes it within 60 s, and accepts a second Service with the live one's address.
- Cause: this release allocates through IPAddress objects. `hasAllocationConflict` and `verifyAllocations` (tools/transfer/merge_services.go:39) know only Services and bitmaps.
- Repeated: 3 of 3. Control (no `--overwrite`): passes. v0.4.0 has it too.
- Fix: treat an IPAddress as a `conflict` if a live Service other than its parent holds the address.
- Script: `overwrite-releases-cluster-ip-of-live-service.py`.

## 5. Over a slow link, an undo of large objects fails (caused by F21)
- Promise: UN1, the documented procedure.
- Trigger: 128 Secrets of 250 kB, and 4 or 8 Mbit/s between the command and the gateway.
- Expected: exit 0. Got: exit 1 after 2 minutes with "the cluster is unavailable", and 9 (4 Mbit/s) or 67 (8 Mbit/s) of 128 keys.
- Cause: the etcd calls now have the admin client's timeout of 10 s per attempt (base/admin/selector.go:53). 128 concurrent puts share the link, time out and start again.
- Repeated: 2 of 2. Control: passes. v0.4.0 passes at both rates.
- Fix: bound the bytes in flight, or end an attempt only when the gateway stops answering pings.
- Script: `undo-over-slow-link-never-finishes.py`.

## 6. `restore --to-etcd` fails on an object near the size limit (caused by F9, minor)
- Promise: IM6.
- Trigger: a key and value that total 50 bytes below 1.5 MiB, written by a plain put. An API server's own Txn leaves a narrower margin for this.
- Expected: exit 0. Got: `request is too large` during the load, and "recreate it and repeat", which cannot help.
- Cause: the Txn adds two compares, one with the key (tools/transfer/etcd_load.go:68).
- Repeated: 2 of 2. Control (1,000 bytes smaller): passes. v0.4.0 passes.
- Fix: name etcd's `--max-request-bytes` in the error and in step 3 of the procedure.
- Script: `export-refuses-object-near-size-limit.py`.

## 7. One silent endpoint fails a command with `--command-timeout 1s` (caused by F52, minor)
- Promise: none exactly; the flag's help says "while the cluster does not answer".
- Trigger: the last of three endpoints is paused.
- Expected: `status` succeeds. Got: exit 1, with an error that names the healthy first endpoint.
- Cause: the selection waits 1 s for the silent endpoint, whatever the deadline (base/admin/selector.go:95-99).
- Repeated: 3 of 3. Control (without that endpoint): passes. v0.4.0 passes.
- Fix: limit the wait to a fraction of the remaining time.
- Script: `silent-endpoint-fails-short-command.py`.

# Runs without a find
- 3 random imports with kills and pauses of kshard nodes and etcd members, keep-alives and a restart before the import. One followed an interrupted attempt at higher revisions. All compared objects and expiry times with etcd, and one compared the watch history.
- 1 import with a retention of 30 s: watches resume within it, and expire before it.
- 1 import with kube-apiserver into a cluster upgraded from v0.4.0, without `finish-upgrade`; then `backup --time` during and after the import.
- 2 undos of NodePort Services with `--namespace`: ports and addresses stay reserved.
- 1 `backup --skip-unreachable` with the first gateway cut off from all storage nodes.

# Leads, by reading
- An etcd with the NOSPACE alarm reaches `ready for the cut-over` without a warning. The import objects only after the API servers are stopped, and waits up to 159 s after the disarm.
- `storeDeadlines` computes the TTLs once, so a retry after a paused gateway stores them 10 s too long.
- In format 4, a proxy's routine GOAWAY may fail an undo, since a connection never reconnects and a creation is not retried.
- J7: an old Lease hides a later `--leader-elect=false`, and an `--etcd-prefix` below `key_prefix` is never searched.
- With etcd's authentication, the list of alarms may need the root role.
- Not run: F10, F15, F16, F22, F54, F55, F61, J7, the late puts of F9, and the two clusters of F21.
