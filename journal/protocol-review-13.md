# Review of failover time, the transport and four changed tests

A model that wrote none of the code read these changes at 4d834ff4. It found no wrong answer or loss of data.

| Subject | Commits | Result |
|---|---|---|
| The timeout of a steady leader | ce085085 | It changes only when a follower forgets its leader and when a client probes. Votes and commits do not depend on it. |
| A late raise of the ceiling | 4f1be840 | It changes only a leader's cost. Lead 1. |
| Idle connections | 0cd7def4 | No notice is sent before format 6. The old and the new connection can reorder messages, which `Loop` permits. Lead 2. |
| Parallel socket calls | 3df72d01, 7afb74f1 | Each write sends the postponed frames first, under the connection's mutex, so their order holds. The receiver passes on the loop only while it owns it. |
| Borrowed frames | c5f4b72b | No message keeps an alias. `CodeBytes` is the only function that returns part of the input, and it copies the rest first. Aliased strings and JSON go through it, and `CodeCopiedBytes` copies its own field. |
| The gap of a snapshot | 875d53f8 | A snapshot never changes, and a gap applies only to a call with the same start. The keys that the iterator skipped are deleted in the write buffers. An error records no gap. |

The tests of `transport` and `codec` passed with the race detector. So did, without it, the tests of the steady leader and of snapshots, and 60 seeds from 890000 with "lasting link faults".
The simulation does not run the real transport.

## Changed tests

| Commit | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| 4d834ff4, the backlog over a slow core | Yes. It timed one write behind a queue that a backlog of 16 bytes serialized; the default is 4 MiB. | Yes for the default backlog: the timeout and the faults are unchanged, and fast cores keep the small one. Seed 18 fails before and passes after. [Seed 23](bugs/range-delete-on-a-slow-gateway.md) fails with both. |
| f94bb58a, the repeated drain | Yes. Kubernetes does not order a cordon and a new pod across informers. | **No.** A later drain also removes a pod that the first one's list by `spec.nodeName` omitted. The test should require that the node's original pods are gone after one drain. |
| 3c75f8a6, `TestBaseAndChangesGiveTheLaterState` | Yes. Its reader read all later spans again for each page. | **Not quite.** The assertions are equal, but writes pause after a second of reading, and originally never did. With the corrected reader, it passes without the pause: 25 s instead of 8 s, one run each on 3 shared CPUs. |
| c447e830, the delay of a leader's write | Its premise had changed on purpose: a leader waits only if its node has recently written entries that allowed no delay. | Yes. It keeps the old bounds, and adds the case without such entries. |

## Leads

Both come from reading, and neither was reproduced.

1. `IsCeilingLate` hides `LacksSequencer` of every node for about twice the duration of a slow raise, plus 2 s. If raises are slow and frequent, a leader that
   really lacks the sequencer is penalized only between those periods. That needs a slow catalog, a high write rate and a cut link together.
2. `handleClosed` reports no disconnect for a retired connection, even if it ended with an error. A message that is lost in that moment waits for its call's timeout.

## The reader test

With only the README, `docs/` and the files in `deploy/` that they link, the model ran these steps on one machine. It had also read protocol code, but none of the commands' source.

1. It started the six nodes of `deploy/cluster.yaml` as processes with TLS, a kube-apiserver and a kshard-apiserver.
2. It added a shard, moved 12 pods, and indexed them by a label. Both servers then gave the same list, and their watches delivered the next pod.
3. It took a backup with the reader certificate, and restored its 71 objects into a new cluster with a new CA. Both servers returned the 17 pods, ConfigMaps, Secrets and service accounts unchanged.

Every command succeeded at its first attempt. It did not use systemd or separate machines. The docs had omitted four points, which they now state:

- Nodes on one machine need their own addresses and memory limits.
- `--gateway-host` was used but never explained.
- The deployment page did not lead to kshard-apiserver, or to an API server's other flags.
- The steps of a restore named neither the indexes nor the new cluster's certificates.

## The event loop's waits

A model that did not write 03f90967 read it, and found no lost wake-up: the mailbox sets and calls the wake function under its mutex, and a wait lasts at most 8 ms.
The waiting goroutine keeps its processor, for which each node has one more than it has cores.
