# One event loop per node

## Problem

Two requirements pull on the structure of every package. The ordering, closing, retry and move code must
replay from a seed. And an internal hop costs about 50 µs unbatched against 3 µs in full batches, so
batching has to be the default and not an optimisation.

## Options

| Option | Replay | Batching | Cost |
|---|---|---|---|
| Goroutines and channels, with pure state machines extracted for the simulation | Only the extracted cores. The glue, where retries and cancellations live, stays untested. | A flush timer on each link | Familiar |
| Goroutines under `testing/synctest` | Time is fake, but scheduling and `select` are not seeded | Same | None |
| One event loop per node, with background jobs for disk work | The whole node | Each batch of events ends in one write per peer | Callbacks; one core for a node's protocol logic |

Only the third was built, so the first two have no numbers.

## Decision

The event loop. Two things made it affordable:

- `iter.Pull` gives coroutines that switch without the scheduler. Multi-step logic (the controller, lists,
  snapshots, the copy of a move) is sequential code in an `eventloop.Task` and still deterministic. Only the
  per-request paths are callbacks.
- The loop does no heavy work. Applies, cache misses, scans, compression, HTTP/2 and fsyncs run beside it.

## What it changed elsewhere

- `go.etcd.io/raft` draws election timeouts from `crypto/rand`. Followers therefore never tick raft:
  `replication/election.go` times elections from the loop's seeded source and calls `ForgetLeader` and
  `Campaign`. That also lets a closed connection start an election within 5 ms, instead of after a timeout.
- Map iteration order must not affect behaviour, so several structures keep a sorted slice beside a map.
