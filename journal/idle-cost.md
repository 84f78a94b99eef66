# The cost of an idle node, and of forming a large cluster

**Problem.** In b99bb6da, 301 idle nodes had 300 sockets each. One silent peer made a node ping all others, and no connection ever closed.

| Change | Measured by | Before | After |
|---|---|---|---|
| A storage node probes only its Raft peers, the coordinators and the nodes that it has called | Simulation, 236 idle nodes with a zone down: packets a second, kB/s and peers of a storage node | 109, 375, 163 | 22, 29, 25 |
| The same, and idle connections close after 15 s | Real processes: mean sockets of a storage node | 103, of 106 nodes | 15, of 224 nodes |
| Probes, pings and checks of the sequencer are spaced by the cluster's size | Simulation, 1,001 nodes until all are ready: seconds, packets a second, and the busiest coordinator's loop | 4.8, 143,000, 79% | 2.2, 58,000, 30% |
| The same, with the other processes at a lower priority than the coordinators | 224 real processes on 3 shared cores: seconds until the status has no problem, and for a split | 17.5, 12.2 | 14.9 and 16.6, 3.9 |

**Probing.** A list of Raft peers alone would have left the nodes of a move without a relay around a cut link. So a link exists for every node in the table of peers, and only the survey is gone.
Gateways and coordinators keep the survey, which is bounded at 50 pings a second.

**Closing.** A plain close looks like a crash to the other end, which then fails its calls and suspects the node. Hence the notice, and hence format 6.
A dial right after the notice could overtake it, and the other end would take that for a restart. The dial therefore waits for the end of the old connection.

**Forming.** The first run of 1,001 processes did not form in 45 s, three times out of three, although the simulation formed in 5 s. Each node repeated three requests
to the same few nodes: its probe of the cluster ID every 25 to 250 ms, its check of the sequencer every 200 ms, and a ping with two relayed copies every 100 ms once a coordinator was slow.
The intervals are now at least 1 ms for each node of the cluster. The cost: among 1,000 nodes, a storage node needs a few seconds to find a relay to a coordinator.

**What remains.** An idle storage node wakes about 40 times a second, three quarters of them for timers, and four fifths of its CPU time is outside the event loop's batches.
One grid for all timers would save about a quarter of the wake-ups; it was not built.

**The second run of 1,001 processes** (96c9cd5e, 32 cores) formed in 26.7, 15.8 and 13.0 s. In the first of those, the host withheld 5 to 9 cores. Status then named cut links for another 25 s:
a coordinator loses every connection when its peer joins, and confirmed only 40 a second. It now confirms 300, which only a unit test has checked.
The mean idle cost was 8.9 millicores, against a target of 8. The coordinators are 0.9 of that, mostly for each storage node's check of the sequencer.
The restart by zone was cut off by the benchmark's time limit, in its second zone after about a minute.

**The third run** (701f5d83, beside a small test cluster) formed in 13.3 s, had no problem after 13.9 s, and took 10.0 millicores. All zones restarted in 74.8 s under 7,000 operations/s, which saturated the machine:
read p99 was 12 s, and 2,370 writes failed. The tool does not tell the restarted gateways from the others.
