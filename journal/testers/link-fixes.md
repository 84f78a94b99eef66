# Link fixes

A model tester exercised aedcde2c (bulk connections), a4a03724 (a leader that cannot commit) and f4f4f230 (proxies), with the program of bddcdab8.
No write was lost, and no answer was wrong. The scripts are in `test/reproductions/link-fixes`. Causes come from reading the code. Several runs shared three cores.
N542, N544 and N545 each repeated once more after a4e9a2e6, the fix of N525.

## N541 (outage, regression of f4f4f230): with `max_fails=0`, half of all calls through nginx wait for a lost gateway

- **Promise:** P8 and LV1.
- **Trigger:** nginx has the documented settings. The machine of one of two gateways is lost, so its packets are dropped without an error.
- **Result:** 70 s later, 50 of 100 puts exceed their timeout of 15 s. The documentation mentions only the watches of a hung gateway.
- **Cause:** nginx never marks the server as failed, and waits for `grpc_connect_timeout` (60 s) each time it selects it.
- **Remedy:** with `grpc_connect_timeout 2s`, all puts succeeded within 2.1 s (one run).
- **Variant:** a paused gateway (`PAUSE=1`) also stalls 50 of 100 new puts, with that timeout too, and without `max_fails=0`. The known issue names only watches.
- **Script:** `nginx-keeps-using-lost-gateway.py`, 2 of 2 runs.
- **Control and parent:** without `max_fails=0`, as in the parent's documentation, all 100 puts succeed. That says nothing about the first minute.

## N542 (outage, remainder of N512): an inbound firewall stalls lists and resumed watches for 15 to 30 s if bulk connections exist

- **Promise:** LV1 and LV3.
- **Trigger:** a gateway has served lists. A firewall then drops all packets to its peer port. Its own connections work.
- **Result:** a resumed watch waits 15 and 23 s with three replicas, and 30 s with five. A list takes 15 s, or fails after 23 s. `/readyz` stays 200 beside a healthy gateway.
- **Cause:** the bypass needs a failed dial. Each replica loses one reply on the silent connection, dials only for the next reply, and loses that too.
  The gateway notices neither loss, and doubles its timeout.
- **Script:** `firewall-stalls-open-bulk-links.py`, 3 of 3 runs. **Control:** without earlier lists, 3 s for the watch and 7 s for a list.
- **Parent of aedcde2c:** worse. The watch still waits after 60 s.

## N543 (outage, regression of aedcde2c): if all links lose jumbo frames, restarts stop the small requests too

- **Promise:** P8, if such nodes count as reaching each other.
- **Trigger:** the MTU is 9001, and all links between nodes drop packets above 8500 bytes. Clients get and put 100 bytes. The storage nodes restart 4 s apart.
- **Result:** from about the second restart, gets and puts stop for the remaining 41 s of the run.
- **Cause:** each new connection gets a ping of 9 KiB, which blocks it, and its failure requires the next such ping.
- **Script:** `jumbo-frame-loss-stops-small-requests.py`, 2 of 2 runs. **Control:** without restarts, no request fails.
- **Parent:** no request fails (2 runs). Large requests fail with both programs, so only a light load is affected by the difference.

## N544 (outage, remainder of N513): the refusals of a leader that cannot commit count as progress

- **Promise:** P5, and the limit of eight waiters in `docs/failures.md#the-model`.
- **Trigger:** both followers' disks stall. Puts of 200 KB through four gateways fill the leader's backlog of about 12 MiB. So do 1,600 puts of 30 KB (one run).
- **Result:** 14 s later, a gateway that commits to another shard holds 100 of 100 small puts for 23 s. The effect on kube-apiserver was not run.
- **Cause:** `admitWrite` answers `StatusBusy`, and `recordOperationReply` sets `progressTime` for any reply to a write.
- **Script:** `busy-replies-hide-stalled-shard.py`, 2 of 2 runs. **Control:** without large values, all 100 are refused at once.
- **Parent of a4a03724:** has it, also without large values.

## N545 (outage, remainder of N513): a gateway without a write to the stalled shard holds all its lists

- **Promise:** as N544, and LI5.
- **Trigger:** both followers' disks stall, and another gateway sends the shard a put. This gateway lists that shard, and writes to a healthy one.
- **Result:** 15 s later, it holds 100 of 100 lists, 88 of them until the client's timeout of 25 s.
- **Cause:** `observeResult` takes every reply of the leader for progress while `operations` is empty, and scans are not in that list. Unlike in N525, the leader keeps its role.
- **Script:** `stalled-shard-holds-all-lists.py`, 2 of 2 runs. **Control:** if the same gateway has the put, all 100 are refused at once.
- **Parent of a4a03724:** has it.

## N546 (outage, remainder of N513): a stalled shard takes kube-apiserver's seats from a healthy shard that clients only read

- **Promise:** P5. The record of N513 names this cost, but the known issues do not.
- **Trigger:** that of N513, without the patches of the ConfigMap. kube-apiserver's own writes continue.
- **Result:** from 22 to 47 s after the fault, 32 and 8 of 125 reads of the healthy shard fail or exceed 10 s. The medians are 6.8 and 4.9 s.
- **Cause:** only this gateway's successful writes advance `commitTime`.
- **Script:** `read-only-shard-starves-beside-stalled-shard`, 2 of 2 runs. **Control:** with killed followers, none fails, and the median is 0.08 s.
- **Parent of a4a03724:** has it (45 of 125).

## N547 (delay): each point read takes 1 s while a gateway reaches a shard only through relays

- **Promise:** LV2, by which cut links pause requests once. LV1 holds.
- **Trigger:** the links between the only gateway and all replicas are cut, so the coordinators relay. Two gateways that each lack another shard show it too (one run).
- **Result:** from 8 s after the cut until the end of the run, reads take 1.0 s each. Puts average below 50 ms.
- **Cause:** `pointread` still asks the replicas directly. It waits for the hedge (200 ms) and the fallback (800 ms) before it uses the leader's relayed path.
- **Script:** `relayed-reads-take-a-second.py`, 2 of 2 runs. **Control:** with only the leader's link cut, the slowest read takes 8 ms.
- **Parent of aedcde2c:** has it. In v0.4.0, the read fails.

## N548 (low): a write to a leader that cannot commit ends after 23.6 s

- **Promise:** LV7 and `docs/failures.md#the-model`: up to 20 s.
- **Trigger:** both followers' disks stall, and a client sends one put.
- **Cause:** `operation.send` does not limit its call's timeout to the operation's deadline.
- **Script:** `stalled-write-exceeds-request-timeout.py`, 2 of 2 runs. **Control:** 20.1 s with killed followers.
- **Parent of a4a03724:** has it.

## N549 (outage, remainder of N513): a shard whose followers sync in 6 s takes kube-apiserver's seats

- **Promise:** P5, if such a shard counts as unreachable, and LV1 as seen through kube-apiserver.
- **Trigger:** that of N513, but each sync of both followers takes 6 s.
- **Result:** requests for the healthy shard have a median of 4.0 s, and 3 of 125 fail or exceed 10 s.
- **Cause:** the leader answers a write at least every 8 s, so the shard never counts as down.
- **Script:** `slow-followers-exhaust-api-server`, 3 of 3 runs. The figures are from the only run that had the cores to itself.
- **Control:** with `SYNC_DELAY_MS=300`, none fails, and the median is 0.02 s. Beside two other runs, the control failed too (6 of 123), so run it alone.
- **Parent of a4a03724:** 22 of 125, measured only under that contention.

## Tried without a find

Each line is one run for each variant.

| Commit | Test | Result |
|---|---|---|
| aedcde2c | `promise-record/check-record.py` for 120 s, with moves and the actions `syn`, `jumbo`, `reject` and `restart` | No violation; 47,102 watch events |
| | N511 and N512 with five replicas, and N512 with a list of three shards | Stalls of up to 7.1 s |
| | `check-bypassed-bulk-link.py`: 60 listing clients at 100 and 20 Mbit/s for each replica, and one through relays | No failure; puts within 1.7 s |
| | `check-expired-bulk-connections.py` with three and five replicas | Stalls of 7.1 s |
| | `check-moves-behind-firewall.py` | Both moves finish with equal data |
| | `check-reconnection-on-slow-links.py`: a round trip of 0.8 s, or 15% loss | As the parent |
| a4a03724 | `check-short-stalls-refuse-nothing.py`: followers, coordinators and all disks | No refusal |
| f4f4f230 | The scripts of N523: stalled uploads behind nginx and HAProxy, and long errors behind nginx | No failed put |

## Leads

- An inbound firewall takes 7 s of LV1's 10 s. A list whose later pages reach further replicas may pay that again.
- No test used TLS, or mixed releases.
