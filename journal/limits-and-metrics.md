# Limits under a small memory limit, and the form of the metrics

## Limits

The limits were constants chosen for large machines. `TestLimitsHoldUnderTheSmallestMemoryLimit` exceeds each one
with `--memory-limit 256MiB` and reads the peak resident size. One run each, on a busy machine.

| Load | Before | Change | After |
|---|---|---|---|
| Watches of distinct keys | gateway 499 MiB, no refusal within 2 minutes | The limit follows the memory, and long keys count more | 83 to 87 MiB |
| 600 unread reads of a 1 MiB value | gateway 1,007 MiB | Drop responses above twice the budget; release a message once it is encoded | 94 to 166 MiB |
| The same | storage node 1,365 MiB | At most 16 MiB of cache misses are read and unsent | 199 MiB |

The wrong assumption was that admission bounds responses. A read is charged 4 KiB when it is admitted, and its
response can be 384 times that. Charging the largest response instead would allow 10 concurrent reads per shard at this
memory limit, so it was not built. A dropped response is `Unavailable` and not `ResourceExhausted`, because a write may
have been applied.

The limits on connections, open calls and the backlog of watch requests were scaled without a measurement of the old
values.

## Metrics

Components count in plain fields on the event loop, and a scrape copies them in one callback. Recording a call takes
70 to 77 ns, with the parsing of its key. The client library's vectors were not measured: they would put atomic
operations and a dependency into the deterministic core.

Lag is a waiting time and not a difference of revisions. Revisions are sparse and close on demand, so an idle shard is
always far behind the sequencer while nobody waits for it.

## Process records

Status lost the pid and command of a node that was down across a change of the catalog's leader. Putting them in
`cluster.State` would send every restart to every node, so they are replicated beside it. The first version recorded
only registered nodes, and failed its test: the first heartbeat can precede the registration, and a node that is killed
within a second sends no other.
