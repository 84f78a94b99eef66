# A lack of CPU time

## Problem

A starved gateway kept its clients ([D35](bugs/D35-starved-gateway-keeps-its-clients.md)), and a starved cluster spent its remaining CPU time on
reconnecting ([D38](bugs/D38-cpu-shortage-closes-connections.md)). `scripts/check_cpu_shortage.py` shows both on five CPUs of a shared VM, with TLS and every answer checked.
Each row is one run, and none had a wrong answer.

## Connections

`starved-cluster --fault-seconds 20 --read-rate 3000`: 102 nodes and 15 busy loops share one CPU for 20 s. The changes are cumulative.

| Build | Closed connections | Handshakes | Elections | Route changes | Withdrawals | Failed requests | Normal again after the fault, s |
|---|---|---|---|---|---|---|---|
| 91f6ae7a | 228 | 3,961 | 23 | 172 | 6 | 2,815 | 10 |
| Closes on the kernel's evidence, and bounded handshakes | 31 | 4,094 | 22 | 1,322 | 2 | 3,176 | 10 |
| The kernel times dials, discovery is rare, and gateways measure their lateness | 0 | 473 | 9 | 186 | 0 | 1,992 | 5 |

**The first guess was wrong:** closed connections did not cause the handshakes. The route changes between storage nodes that share no shard led to their source,
the search for replaced coordinators (N790).

| Option for closing | Verdict |
|---|---|
| `TCP_USER_TIMEOUT` | Used for dials and handshakes. On an established connection it would also fire for a starved reader's closed window, and would lose the limit on closes that [a congested link](congestion.md) needs. |
| `TCP_INFO`, once a second | Chosen. Retransmissions without progress show a failed network, in either direction. It costs two system calls a second for each connection. |
| Never close a silent connection | Rejected. A proxy acknowledges packets that it cannot deliver, so only silence shows that fault. The limit is the former one for congested links, 16 s. |
| Delete the acknowledgement frames | Not done. v0.6.0 closes a connection without them, and the limit of 16 s needs them. |
| Delete `sendLargePacket` | Not done. Only the sender of a page knows that it is lost, and the gateway must withdraw. It now follows a stall instead of a silence. |
| A limit on open handshakes | Rejected: silent peers would hold its slots. A handshake holds a slot only while it computes. |

## A zone's return

`zone-return` kills a third of the nodes for 20 s. **Its default size fails on both builds.** All nodes share the CPUs equally, so a coordinator gets about a
hundredth of one while the others retry. By [the idle cost of a node](full-size-runs.md#3-many-nodes-on-a60fa947), that cluster is near its capacity without any load.

| Nodes, CPUs, reads/s | 91f6ae7a | With the fixes |
|---|---|---|
| 102, 4, 3,000 and 12,000 | Only writes on the killed gateways fail. The longest request takes 1.7 and 3.6 s. | Not run |
| 162, 2, 1,800 | No recovery within 3 minutes of the return, with about 55 failed handshakes a second | No recovery within 80 s, with about 50 a second. Its backlog began while the zone was down, for an unknown reason. Four of six gateways then withdrew for a lack of CPU time. Most failed handshakes were with the restarted coordinator. |

Forming those 162 nodes on two CPUs showed N791. The catalog was founded after about 45 s on 91f6ae7a, after 105 s with only the bound on the handshakes' CPUs, and after 35 s
with the fix of N791. Protecting half of the slots instead took as long, but slowed the eviction of stalled connections beyond its test's limit.

**Open, for the formation only:** a node without a cluster probes a random node in each attempt of `findClusterWithQuorum`. A slow formation thus still connects most pairs of nodes, and their joins close those connections.

### A profile of the return

`perf` sampled the two CPUs of `zone-return`. They had no idle time even before the fault, so that size is beyond the 70% at which no request should fail.

| Share of the CPU time | While the zone is down | After its return |
|---|---|---|
| System calls | 34% | 28% |
| Dials | 10% | 12% |
| Handshakes, in both directions | Under 3% | 16% |
| The prober's tick | 1.1% | 1.5% |
| `findClusterWithQuorum` | None | 0.1% |

The rows overlap. **The random probes are not the cause:** a restarted storage node has its cluster ID, and makes none. The logs showed [N970](bugs/N970-starved-node-evicts-its-own-handshakes.md) instead.

| CPUs, and load after the return | Figure | Before the fix of N970 | After it |
|---|---|---|---|
| 2, 25 s | Failed handshakes | 3,455 and 1,758 | 94 and 84 |
| | Accepted connections | 12,381 and 7,391 | 4,102 and 3,873 |
| | Failed requests | 23,627 and 19,905 | 18,220 and 21,352 |
| 2, 65 s | Failed handshakes | 4,308 | 69 |
| | Failed requests | 24,251 | 689 |
| | Last failure after the return, s | 35 to 40 | 10 to 15 |
| 3, 25 s | Failed requests, all at the zone's loss | 8 | 4 |
| | Slowest request, s | 5.5 | 7.7 |

The builds alternated on a shared machine, and the first run was the profiled one. In a further run with the fix, the host withheld about a third of the machine's CPU time, and the generator did not finish.
The script passes on three CPUs, and still fails on two with both builds.

## Gateways

The detector of this section (a35e3143) [was removed again](bugs/D35-starved-gateway-keeps-its-clients.md). The runs above with the last fixes still had it.

`starved-gateway`: one of three gateways shares a CPU with busy loops for 30 s, under 35,000 requests/s.

| Build | Busy loops | Withdrawals | Read p99 from 5 s into the fault, ms | Failed requests |
|---|---|---|---|---|
| 91f6ae7a | 15 | 0 | 4,200, rising to 12,000 | 0 |
| With the detector | 15 | 1, until the fault's end | 18 to 33 | 92 writes, at the withdrawal |
| With the detector, and the later refusal of overloads | 10 | 1, after 11 s, so the script fails | 330 to 3,100 until then, and 25 to 43 afterwards | 1,309 |
| With the detector | 6 | 0 | 87 to 230 | 0 |
| With the detector, all three gateways starved | 15 | 0 | 4,100, rising to 13,000 | 135,000 |

| Option | Verdict |
|---|---|
| A lower threshold on the lateness of ticks | An overloaded gateway is late too, and would pass its load on. A fixed period also stays in phase with a CPU quota. |
| The kernel's wait times in `schedstat` | They omit the time that a hypervisor withholds, and a stopped process. |
| Lateness in samples with less than 0.7 CPUs of use | Chosen. A gateway that is starved and still uses a whole CPU is covered only by the older rule, from 100 ms. |
| Return when the lateness ends | A gateway without clients is rarely late, so it would return and withdraw in turn. It computes for 0.2 s in each 1.2 s instead, for at most five minutes. |

Only the chosen options were built.

## Not done

Feeds, lists and the shard client still have their own rules of silence, on elapsed time. None of them closes a connection.
