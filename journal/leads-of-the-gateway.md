# Leads of the gateway

| Lead | Result |
|---|---|
| D78 | The gateway no longer sends the trigger, by reading |
| D82 | Refuted for the gateway, HAProxy 2.6.12 and nginx 1.22 |
| D83 | Reproduced in a test, and open |
| Range deletes start in no order | Confirmed, and unchanged |
| A selector list without a hint gets no short page | Confirmed, and fixed as [N950](bugs/N950-selector-list-without-hint-has-no-deadline.md) |

## D78: clientv3 panics in `broadcastResponse`

That function of clientv3 3.7.4 runs only for progress with watch ID -1. It panics if a watch that the client still holds has a closed channel.
While the stream runs, two responses close one:

- A cancel without a compaction revision. Only `Stream.Cancel` sends that, and it first sets `isPerWatch`, after which the stream sends no progress with ID -1. An expiry always has a positive revision.
- A refused create. The client never adds that watch to those which get the broadcast.

A new stream starts with none of the client's watches. `TestProgressAfterACancelNamesEachWatch` covers the first case. [The panic itself](bugs/J29-clientv3-panic.md) was not reproduced.

## D82: a write that ends with `CANCEL` applies twice

The gateway resets streams with five codes, and never with `CANCEL`. `convertError` replaces the statuses `Canceled` and `DeadlineExceeded` with `Unavailable`.
`deploy/route-watches.haproxy.cfg` stands in front of API servers, and carries no gRPC.

For the proxies of the manual, a mock server with the gateway's early headers counted the attempts of one put of clientv3.
It failed the call in each of these ways: before the response, within it, and before its trailers.

| The server | Direct | HAProxy 2.6.12 | nginx 1.22 |
|---|---|---|---|
| Closes or resets the connection, or closes it after GOAWAY | 1 | 1 | 1 |
| Resets the stream after a status, or with `FLOW_CONTROL_ERROR` | 1 | 1 | 1 |
| Exceeds the proxy's timeout | | 1 | 1 |
| Fails its check, with `shutdown-sessions` | | 1 | |
| Resets the stream with `CANCEL`, as a control | **2** | 1 | 1 |

So the mechanism is real, but neither proxy triggers it. Other versions and other proxies are untested.

## D83: a copy confirms an altered record

The leader has a record that was altered before its checksums, and a follower is rebuilt from it. Until their next comparison ends, that follower confirms the record for a move.
The destination then stores it, and the intact replica deletes its own. `TestKnownIssueCopyOfTheLeaderConfirmsItsAlteredRecord` (replica) exports it.

Such an alteration is [outside the fault model](bugs/J2-disputed-replicas-keep-answering.md). Ignoring the confirmations of copies would stop all moves of a shard whose other follower is down or a copy too,
for the 43 minutes that a comparison of 20 GiB takes. It was not built.

## Range deletes start in no order

Twelve deletions of 3,000 keys reached one gateway 150 ms apart. In two runs they ended in the orders 0 1 4 2 7 6 11 9 8 3 5 10 and 0 1 4 9 8 6 11 3 2 7 5 10.
Each waiting call counts its keys again every second, and then rejoins the waiters. Gateways share no queue either.

The longest call took 7.6 s, about the sum of all twelve, so an order would not have shortened it. Under continuous arrivals one call can lose repeatedly, which may explain a wait of 43 s that was seen once.
No order is promised, and a waiting deletion holds no fence.
