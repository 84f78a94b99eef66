# Eighth protocol review: durability and liveness after the work on speed

A model that had written none of it read the table of peers and its relays, the tick, the transport, the write path, the vote guard and the
two sides of a move.

## Findings

| | Faults | Result | Fix |
|---|---|---|---|
| 1 | A move's chunk, or a page of a restore or an import, is altered in the leader's entry. The replicas flush it and restart. | The new leader confirmed it, and the sender could delete the only intact copy. | A replica that opens during a move or an ingest verifies all its records before it confirms. |
| 2 | The link between a leader and one follower is cut. | Through the relay the follower knew its leader, and kept its feeds. Its demands took the cut link, so a feed of an idle shard never advanced. | All one-way messages between replicas and witnesses take the relay. |
| 3 | Five replicas. The leader reaches two through a relay, and a third node has lost its replica. | It committed and kept its term, but got no confirmation. | The same |
| 4 | A group needs a follower that is fetching a snapshot, and some chunks are lost. | Each loss cost 2 s. One of about 250 seeds with lasting link faults stalled for over 10 s behind such a follower. | After a fast chunk the timeout is 0.4 s, and there is one more attempt. |
| 5 | A bulk load passes several small types in one round. | It was redirected at a type that it had left. One disk reached 1.15 times the mean while others had room. | It is redirected at the newest type. |
| 6 | A node's access to the sequencer flaps. One of its shards has a current follower slightly later than the other. | Only the other leadership moved. The next healthy report restarted the delay, and a seed stalled for over 10 s. | A penalized node hands over without that delay. The seed passes. |
| 7 | A leader's link to one follower is cut, and that to the other is slow. | It bypassed its relays to be replaced, but the second follower judged it by the relayed path, and each transfer took the cut link. The shard stalled for as long as the fault. | A follower judges a direct message by the direct path, and a transfer takes the relay. |

Each has a test that failed before its fix. The seed of finding 4 takes another course after the fix, so only the unit test shows the cause.

For 1, a stored list of altered records would differ between replicas, and snapshots and comparisons would have to skip it. A scan of only the
moving span would leave the ingest open. The scan of the whole database is not throttled. A move that is fenced before its end is aborted.

## Read without a finding

| Part | Why it holds |
|---|---|
| Relayed messages | Each hop checks the cluster ID and raises the format version. Marks and the wait for a durable term belong to the inner message. |
| Retries | A timeout repeats the same attempt. Only a reply, a later term or a move ends it. |
| Dropped and withheld entries | What remains is a valid empty append, and raft appends no unstable entry to a short read. |
| Reused memory | The decoding of a write sets every field. Received frames are never reused, and a drained batch only after its finalizer. |
| Delayed log writes and messages | Each has a timer or a tick, and the end of ticking flushes all links. |

## Changed tests

| Test | Verdict |
|---|---|
| `TestNothingMovesOnceAllDisksAreLowOnSpace` | Weaker, and it hid finding 5. Its capacity and bound are back, and the model again counts the space of running copies. |
| `TestZipfLoadIsSpreadUntilNoNodeIsNearItsLimit` | It had lost the check that new samples move nothing, which is back. |
| `TestClientWithASlowLinkSendsFewProbes` | Weaker. The first 10 s cost 1,029 probes and pings, where 666 were allowed. The old ratio is now checked over 30 s; the pings end after 25 s. |
| `TestBalancerSpreadsZipfLoadAndStops` | Weaker. Relief is tested only in simulated time, with a modelled CPU. |
| The leaders-only test waits 50 s | Stricter for keys, since relief needs 30 s. The leaders have 25 s more. |
| `transfer_history_test.go` and the tests of takeovers | Their mechanism is gone. The successors require no election at all. |
| Withdrawals and lasting faults | Stricter |
| `TestNewCoordinatorGetsTheMarksAfterAPowerLoss` | As strict. It waits out only the restored grace period. |
| `callAdmin`, `checkWritable` | The first skips a comparison that has no defined answer. The second keeps its attempts and timeout, but its second and third put have less load beside them. |
| `TestDamagedLogTailLosesNoWrite`, `PauseNode` | Stricter. The damage now hits a synced record, and the pause has begun when the test continues. |

## What remains

- A controller of v0.3.0 does not replace an upgraded leader that lacks the sequencer, and that leader no longer resigns by itself. This comes from reading.
- A point request discards a late reply. If one copy occupies a link for 3 s, the write takes 24 s and 8 copies, and took 15 s and 5 before. From 0.8 to 2 s, both are equal.
- One of about 450 seeds with lasting link faults ended with too little traffic. It was not traced.
