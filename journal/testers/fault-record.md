# Finds of a model tester of fault-record (kshard f1a2bdc)

Paths are under `internal/`. Scripts are in `test/reproductions/promise-record/`, whose harness they share, and take 1 to 3 minutes.
Causes come from reading the code and the logs. A stalled disk is a frozen ext4 file system. Each control exits 0.

At 1f664b2, after their fixes, the four scripts of N511 to N513 passed once each. At 2afb41f, N514 to N517 still failed.

## N511 (outage): a gateway whose links drop jumbo frames stays ready, and its lists and resumed watches stall

- **Promise:** P8, LV1, LV3, MV2.
- **Trigger:** the MTU is 9001. The links of one of two gateways drop packets above 8500 bytes, without an ICMP error.
- **Result:** a watch gets 0 of 50 events in 60 s, and no list succeeds. Point reads and `/readyz` do. Status blames a slow client or a full link. A gateway with a local replica was not affected.
  With that loss only between the leaders of two shards, a move of 100 KB has not ended after 100 s, and status then names no problem.
- **Cause:** pages, history and the chunks of a move use the bulk connection (`net/transport/link.go`), which no ping measures. Its failure causes a padded ping on the other connection, but `pingPadding` is only 2 KiB.
- **Scripts:** `jumbo-frame-loss-stalls-gateway.py` (3 of 3) and `jumbo-frame-loss-blocks-move.py` (2 of 2).
- **Control** (all packets above 1500 bytes are lost): the gateway withdraws in 3.5 s, and the move takes 7 s.

## N512 (outage): the same for a gateway that accepts no new peer connection

- **Promise:** P8, LV1, LV3.
- **Trigger:** a stateful firewall drops connection attempts to the peer port of one of two gateways, which has served no list yet.
- **Result:** as in N511. v0.4.0 fails too.
- **Cause:** the replica dials the bulk connection for its first reply (`flushLink`). The gateway sees no failure.
- **Script:** `inbound-firewall-stalls-gateway.py` (2 of 2). **Control** (all packets from peers are lost): it withdraws in 3.2 s.

## N513 (outage): a leader that cannot commit takes all of kube-apiserver's seats (a remainder of F33)

- **Promise:** P5, LV7.
- **Trigger:** the disks of both followers of the Events shard stall, or one stalls and the other follower is dead. Clients create 90 Events a second.
- **Result:** 21 to 36 of 125 requests for a ConfigMap on other nodes fail or exceed 10 s. The median is 6.4 to 7.7 s.
- **Cause:** the followers answer heartbeats, so the leader stays and answers probes. `observeResult` (`net/shardclient/leader.go`) counts each reply as contact, so `isDown` never holds.
- **Script:** `stalled-shard-exhausts-api-server.py` (3 of 3, one with `KILL_ONE=1`). **Control** (both followers are killed): none fails, and the median is 0.02 s.

## N514 to N517 (outage): a leader with a stalled disk stays, although a majority of its shard is healthy

**Promise:** P8, LV1, DU11, LV9. N514 also breaks P5, and N515 LV8. The stall lasts 50 s; a node exits after 60 s. In the controls, writes pause for at most 3.6 s.

| | Trigger, besides the leader's stall | Time without a write | Script |
|---|---|---|---|
| N514 | The two other nodes of the leader's second shard stall too | 52 s, 3 of 3. Status names neither this shard nor a slow disk. | `stalled-shard-hides-stalled-leader.py` |
| N515 | One follower of five replicas stalls too, and all clients wait | 7 to 49 s; 4 of 8 runs exceed 10 s | `stalled-minority-keeps-leadership.py` |
| N516 | The drains of both followers are unfinished | 50 s, 3 of 3 | `draining-followers-keep-stalled-leader.py` |
| N517 | Each follower has had three stalls of 5 s. No stalls overlap, and status is safe. | 50 s, 3 of 3. With three nodes that have all roles, 12 s (once). | `recovered-followers-keep-stalled-leader.py` |

Only the controller removes such a leader: `latencyComparer.recordReport` (`raftgroup/latency_comparer.go`) ignores the leader's own disk.

- **N514:** `findSlowResource` (`net/health/detector.go`) takes the upper median of the peers in all groups, so two stalled peers of four hide the node. `docs/balancer.md` excuses only "most of its peers".
- **N515:** idle followers report a disk latency of zero, which that function drops. The median is then the other stalled disk.
- **N516:** `listSuccessors` (`coordinator/controller/leaders.go`) excludes draining nodes, whatever the leader's state.
- **N517:** `getCost` (`coordinator/controller/leader_candidates.go`) gives a recovered node the cost of a stalled one while its penalty lasts, which is up to 10 minutes.

v0.4.0 fails N514 and N517 too; the others were not run with it. **Possible fix:** a leader whose log write is several seconds old transfers to a current follower by itself.

## Tried without a find

27 records of 2 to 4 minutes had 408,000 acknowledged changes, 1.5 million responses and 1.9 million events.
**None showed a lost write, a wrong answer, a crash or a node above its memory limit.** The last two ran 1f664b2.

The load and the checker are the earlier testers' `record-check`, which detected all 18 planted violations. These parts of `check-record.py` are new:

| Part | What it does |
|---|---|
| Fault `compound` | Overlaps kills, pauses, link faults, slow syncs, power loss, wipes and restores of earlier disk images on a minority. It can also drop large packets or connection attempts, reject packets and limit their rate. |
| Fault `unmount` | Starts nodes, up to all storage nodes, on empty directories, and then on their former ones again |
| Fault `client` | Cuts or degrades the link between the clients and a gateway |
| `--check-withdrawal` | Applies the stall limit to the gateway with the link fault too. Earlier records excused it. |

- **Layouts:** separate coordinators (14 records, one with 66 shards and one mixed with v0.4.0); three nodes with all roles (11); coordinators on storage nodes in three zones (2, one with five replicas).
- **From the known bugs:** snapshots and copies beside a dead holder, torn and corrupt files, throttled nodes, limits of 2^63-1, failed compares and `prev_kv` with values of up to 1.4 MB, 800 resuming watches on gateways of 256 MiB, slow readers and range deletes.
  Moves, splits, drains, shard removals, compaction and expiry ran beside the faults.
- **Checked:** P1 to P6, P8, B1, DU1, DU2, AP2, AP3, AP5, AP6, AP9, LI1 to LI3, WA2, WA3, WA5, WA8, LE2, MV1, LV1, LV8, and the memory limit of P9 and FC1.
- **Partly checked,** mostly by their effect on answers: P7 (no clock skew), B4, DU3 to DU5, DU8, DU9, DU11, AP7, LI4, LI7 (not early), WA1, WA4, WA6, WA7, LE1, LE4 (15 s), MV3, LV3 (10 s), LV7, LV9 and LV10.
- **Not checked:** all others. Among those that a record could show are clock skew, B2, B3, B5, DU16, AP4, AP8, AP11, LI5, LI6, LI8, WA9, LE3, LE5, MV2, MV4, LV2, LV4 to LV6, LV11 and FC2 to FC9.
  The records had no floods, malformed requests, values that resemble log records, full disks, TLS, backups, imports or recoveries.

Four records exited 1 for reasons that are not counted as finds:

- The injector took a resolved alarm after a restored image for a problem. That is corrected.
- A shard was added on the temporary directories of `unmount`, which the injector then deleted. Omit the command `shard` with that fault.
- A restarted machine of three with all roles waited for a node that was down, as documented.
- One range delete took 10.5 s on a gateway that lost 30% of its packets.

These single experiments passed:

- A gateway with an MTU of 1500 served lists of 1 MB within 3 s at 10 and 20% loss. At 30% it closed its connections.
- A leader that lost jumbo frames paused puts for at most 2.9 s.
- Lists that waited for 6 or 12 shards with stalled disks delayed no list of a healthy shard.
- A leader whose file reads and syncs hung, without client writes, delayed no read of large values.

## Leads

- By reading, a follower in a zone that is 20 ms away counts as slow for good, so N516 and N517 then need only one drain or penalty.
- By reading, N514 to N517 apply to the catalog's leader too. Lease grants, moves and the sequencer's ceiling would then wait.
- When the third of three nodes returned after an outage of the sequencer, both running gateways withdrew for a moment, one with a return delay of 21 s (once; LV4).
- N515 with three replicas, if the other stalled node shares only another shard with the leader.
- Range deletes on a gateway with heavy packet loss, whose fences also delay the clients of other gateways.
