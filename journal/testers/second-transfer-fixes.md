# Finds of a model tester of second-transfer-fixes at 2ccb929

`KSHARD=kshard-v0.4.0` runs a script on that release.

## 1. An import through `etcd grpc-proxy` panics (regression of N41)

- **Promise:** IM1, IM2. The documents neither name nor exclude that proxy.
- **Trigger:** `--source-endpoints` names an `etcd grpc-proxy` with default flags. No fault.
- **Expected:** exit 0, as with v0.4.0. **Got:** a nil pointer panic after 0.4 s.
- **Cause:** the proxy's MemberList response has no header, and lists the proxy instead of the members. `etcd_members.go:38` reads `response.Header.ClusterId`.
- **Repeated:** 2 of 2. The control (no proxy) and v0.4.0 pass.
- **Possible fix:** a getter alone is not enough: cluster ID 0 fails `checkClusterID`, `probeMember` then never calls `probeWrites`, and the cut-over would wait forever. Treat a list without a header as unknown members, and probe the writes anyway.
- **Script:** `import-through-grpc-proxy-panics.py`

## 2. Every import from etcd 3.4 panics (regression of F13's probe)

- **Promise:** IM1, IM2. `docs/migration.md` states no minimum version.
- **Trigger:** the source is etcd 3.4.23 (Debian 12's `etcd-server`). No fault.
- **Expected:** exit 0, as with v0.4.0. **Got:** a nil pointer panic after 0.1 s.
- **Cause:** etcd 3.4's Alarm response has no header. `etcd_monitor.go:27` reads `response.Header.ClusterId`.
- **Repeated:** 2 of 2. The control (etcd 3.7.4) and v0.4.0 pass. Neither Debian nor conda-forge has 3.5 or 3.6 here, so those are untested.
- **Possible fix:** take the cluster ID and the term from the header of the preceding MemberList, or of a serializable Range, which would also suit find 1.
- **Script:** `import-from-old-etcd-panics.py`. Set `OLD_ETCD` to the binary from `apt-get download etcd-server; dpkg -x`.

## 3. `backup --skip-unreachable` fails if a lost shard starts at the end of a type (regression of N42)

- **Promise:** BK6.
- **Trigger:** `shard remove 1`, or `rule reserve secrets --shards 1`, gives other shards a first span such as `["/registry/pods0", "")`. One of them loses its majority.
- **Expected:** a partial backup after 10 s, as with v0.4.0. **Got:** exit 1 after 120 s, `the cluster is unavailable`, and no backup.
- **Cause:** `partial_backup.go:37` probes only the key `spans[0].Start`. `/registry/pods0` satisfies `IsProbeKey`, so the gateway answers without the shard (`gateway/listcount.go:57`), which then counts as reachable.
- **Repeated:** 3 of 3, after `shard remove 1`. The control (the shard starts at `/registry/secrets/`) and v0.4.0 pass.
- **Possible fix:** probe a span that is no single key, such as `[Start, Start+"\x00\x00")` intersected with the span.
- **Script:** `partial-backup-misses-unreachable-shard.py`

## 4. A crash-looping etcd member outside `--source-endpoints` blocks the cut-over (regression of N41)

- **Promise:** IM5; "an etcd member fails: [action] None"; "Extension, at most four times `--quiet-period`". The documents do say that a member's return restarts the period.
- **Trigger:** an unlisted follower is up for 10 s and down for 10 s, in turn. The listed members are healthy, and nothing writes.
- **Expected:** the end within 75 s. v0.4.0 ends within 20 s. **Got:** still waiting when the test ended after 120 and 160 s, which is an outage of all API servers. The message, `after an outage or an election of etcd`, names no member.
- **Cause:** discovered members also reach `recordOutage` in `recordProbe` (`etcd_monitor.go`), and nothing bounds the number of restarts. Omitting the member from `--source-endpoints` no longer helps.
- **Repeated:** 2 of 2. The control (the member stays down) passes, and v0.4.0 passes 2 of 2.
- **Possible fix:** waiting may be the safe choice. Then name the member in the message, say to stop it, and correct the documents.
- **Script:** `restarting-etcd-member-blocks-cutover.py`

## 5. WORST: an isolated etcd member hides a running API server from the import (N41's 10 s are too short)

- **Promise:** IM4; "the default detects one that still runs". This API server reaches two working members, so it is not the remaining case of F13.
- **Trigger:** an idle kube-apiserver with all three etcd endpoints still runs at the cut-over. One follower is cut off from its peers, but answers clients.
- **Expected:** the import waits. **Got:** exit 0 after 2 to 3 minutes, with only the warning about a server that uses *only* that member. etcd then acknowledged a Namespace that kshard lacks.
- **Cause:** `failingMemberDelay` (`etcd_members.go:18`) makes the period 25 s. Each third call of the API server waits at that member, and the connection is never closed, so its pauses vary and sometimes exceed 25 s. The script's last two intervals add up: by their timing, the revision between them is the expiry of the master lease, which is no write.
- **Repeated:** 4 of 15 runs of 4 to 5 minutes. Two of the four were on an overloaded machine. Two further runs were void. The control passes 2 of 2. v0.4.0 has it too (1 of 1).
- **Possible fix:** use the full limit of 60 s for a member that answers but commits nothing, or refuse the cut-over until the operator stops that member.
- **Script:** `isolated-etcd-member-hides-api-server.py` (probabilistic, up to 5 minutes)

## 6. An undo of 4 MB over a link of 1 Mbit/s still fails (N44 is incomplete)

- **Promise:** UN1, UN4.
- **Trigger:** 16 Secrets of 250 kB, with `tc` limiting the link to the gateway to 1 Mbit/s or 500 kbit/s (queue of 300 ms).
- **Expected:** exit 0. v0.4.0 needs 39 s and 73 s. **Got:** exit 1 after 2 minutes, with a partial undo. At 1 Mbit/s it had sent 15 MB.
- **Cause (inferred):** `admin/traffic.go` counts writes to the socket, not delivered bytes. `ss` shows 400 to 560 kB in the send queue, which the kernel refills in bursts. The half seconds between the bursts count as idle, and add up without a reset. The concurrent puts time out and start again.
- **Repeated:** 4 of 4 with `tc`, and 1 of 1 through a proxy at 500 kbit/s. The control and 2 Mbit/s pass, and v0.4.0 passes 5 of 5. Through a proxy at 1 Mbit/s it passed in 185 s (v0.4.0: 102 s).
- **Possible fix:** require consecutive idle time, and double the timeout of a call after each attempt that timed out.
- **Script:** `undo-over-shaped-link-times-out.py` (`RATE=1mbit` selects another rate)

## Seen once on each version, no script

A Service was created again with another cluster IP. `restore --prefix /registry/ --overwrite` exits 1 with `deleted meanwhile: "/registry/ipaddresses/..."`, probably because the API server deletes the IPAddress before its Service is written. A repetition succeeds. v0.4.0 does the same.

## Leads

- etcd 3.5 and 3.6, and etcd with TLS or authentication, as the source.
- A TCP load balancer as the source endpoint: a member that answered through it once is never probed at its own URL.
- Find 6 before format version 5, where one timed-out creation fails the undo.
- A full restore or an import over a slow link. N47 was only read.
