# Finds of a model tester of kubernetes-clients

Tested at 46b2496. No lost write, lost event or wrong list was found. The scripts are in test/reproductions/kubernetes-clients.

## N141: `recover shard --backup` makes every API server panic if the backup lacks `compact_rev_key` (outage; narrow)

- **Promise:** AP1, and docs/recovery.md: with `--backup`, "the API servers can keep running".
- **Trigger:** the shard with `compact_rev_key` is recovered from a backup that is older than the key. The API servers first write it one compaction interval (5 minutes) after their start.
  The script sets that interval to 20 s. By reading, `--empty` on that shard has the same effect.
- **Expected / got:** running API servers / 1.34 and 1.37 both exit with `panic: index out of range [0] with length 0` in `etcd3.Compact`.
- **Cause:** the compactor compares the key's version, and reads `Kvs[0]` of the failure branch without a check. That is Kubernetes' defect, but the recovery is what removes the key:
  `FillShard` and `FinishFill` (internal/tools/transfer/fill.go) open the span without it.
- **Repeated:** 2 of 2, both API servers each time. **Control** (a backup with the key): both keep running, and their lists show the restored state.
- **Script:** `recovery-crashes-api-servers`, 80 s.
- **Fix:** create `keyspace.CompactionKey` with the value `0` if a recovered span contains it and it is absent. Or document the restart.

## N142: a gateway that outlives all disks blocks the new cluster, also after it has stopped (outage)

- **Promise:** steps 1 and 2 of docs/backup.md#restore, which stop the API servers but not the gateways; docs/deployment.md: "Nodes may start in any order".
- **Trigger:** all coordinators and storage nodes start with empty disks at their former addresses, while a gateway still runs. The operator then restarts the gateway with an empty
  directory, and each other node in turn. No process and no file of the former cluster is left.
- **Expected / got:** a new cluster for the restore / none within the 30 s that the script waits. The coordinators log `not founding a cluster, because another node belongs to one; start a majority of its coordinators`.
  That names no node, and the advice is impossible. A simultaneous restart of all coordinators ends it.
- **Cause:** `bootstrapper.noteCluster` (internal/coordinator/catalog/bootstrap.go) never clears `reportedClusterID`. `handleProbe` passes it on as the node's own cluster ID, so a restarted coordinator learns it again from the others.
- **Repeated:** 2 of 2, and 2 of 2 with TLS, two gateways and no restart of the coordinators. **Control** (the gateway stops first): the restore succeeds. **v0.4.0** fails too.
- **Script:** `former-gateway-blocks-new-cluster`, 60 s.
- **Fix:** record the node that stated the ID, name it in the log, and forget the ID once that node states none. Add "stop the gateways" to the procedure.

## N143: concurrent large calls fail behind HAProxy 2.6 with the documented settings (other: documentation; etcd fails too)

- **Promise:** AP12.
- **Trigger:** no fault. 32 callers put values of up to 500 KB, list and watch through HAProxy 2.6.12 in `mode http`.
- **Expected / got:** no failure / 7 of 1,839 and 10 of 2,611 calls fail. The errors are `Internal: unexpected EOF` and `server closed the stream without sending trailers`, which clientv3 does not retry.
  With kube-apiserver 1.37 and 200 concurrent clients of 500 KB ConfigMaps, about a third of the requests got status 500 (once).
- **Cause:** not determined, and probably in HAProxy: etcd 3.7 failed 7 of 1,186 calls of the script, and did worse under the API server. The gateway logged no HTTP/2 error in the lines examined.
- **Repeated:** 2 of 2, and 2 of 2 with 16 callers and 200 KB. **Control** (no proxy): 0 of 3,651, and no status 500 from the API server.
- **Script:** `haproxy-truncates-responses`, 35 s.
- **Fix:** recommend a TCP load balancer in docs/api-servers.md#proxies, and state this limit. `mode tcp` was not run.

## Small differences, without a script

- With `keys_only`, kshard returns each key's lease, and etcd 3.7.4 returns none (LI3 says "as in etcd"). That is a regression of etcd 3.7 (etcd-io/etcd#22209), so kshard keeps the lease.
- etcd accepts a first Compact at revision 0. kshard answers "compacted".
- `kshard move` and `split` with a prefix that is not valid UTF-8 report `done`, but for the prefix with U+FFFD. Kubernetes has no such type.

## Run without a find

- `compare-with-etcd`: 25,740 random Txn, Range, RangeStream and Compact calls with binary keys and inverted ranges, during moves and splits. It ignores the first two differences above.
- `concurrent-history`: 12 runs with about 180,000 writes, 75,000 watches and 6.7 million delivered events, during about 1,500 placement commands and 200 kills, stops and pauses, some of all nodes.
  Its reference is kshard's own watch of all keys, checked against every acknowledged write; watches were not compared with a real etcd. It covers filters, `prev_kv`, progress, future revisions,
  paging, counts, compaction and TTLs. The later runs added stalled watches, needless expiry, duplicate writes, shard removal, nginx, HAProxy and a start on v0.4.0 with restarts into this release.
  It reported two violations, each directly after a gateway had ended. Both match clientv3's resumption after its last event rather than the last header; the checker now models that, and they did not recur.
- `informers-across-recoveries`: 90 informers across 43 shard recoveries from a stale survivor or a backup, with a gateway paused or killed.
- Four API servers (1.34 and 1.37, each with and without the cache) with encryption at rest and kube-controller-manager, during 86 placement commands and 18 faults (one run):
  60,704 pod events in order, no relist, and 864 exact lists that agreed.
- Watch-lists of a custom resource on 1.37 without the cache: 100 and 300 clients, and 30 slow ones. Two heavier runs were ended after 80 s, unfinished and without a failure.
- A replacement of the CA under etcdctl, and a gateway that restarts with the former CA's certificate: it withdraws, and returns once its files are replaced.
- The documented etcdctl commands, and a backup and restore of keys that are not valid UTF-8.

## Leads

- Some watches lagged by 12 to 28 s behind HAProxy with large values, or with 2,000 watches on gateways of 256 MiB. The replay pace and the checker's own CPU use were not ruled out.
- Behind nginx, 18 writes of the API server failed with `the connection is draining` (once). nginx's default `keepalive_requests` of 1,000 is the probable cause; the documents do not list that setting.
- By reading: a peer's frame header allocates up to 128 MiB for each connection, outside any budget (`readFrames`, internal/net/transport/frame.go).
- By reading: `Hub.handleState` does not expire a watch that was opened during a fill when the fill ends. It expires at its next resumption.
- Only read, not run: malformed HTTP/2, and peer messages after the handshake. Not run: watches across a full restore or a catalog recovery, and `certs --renew`.
