# Large requests through gRPC proxies

## Problem

v0.3.0 lowered the stream window from 4 MiB to 32 KiB, so that a large request waits at its client until the gateway has memory for it.
A test with 132 sizes around every frame and window size, eight at a time beside a watch, then hung through both proxies.

| Proxy | Cause |
|---|---|
| nginx 1.22 | It sends 65,535 bytes before it reads the server's SETTINGS, so its window is negative. The admission granted only the missing bytes. |
| HAProxy 2.6 | A deadlock. It stops reading a connection while one stream's 16 KiB buffer is full. An upload waits for the gateway's WINDOW_UPDATE, which is behind a response. That waits for the client's WINDOW_UPDATE, which is behind the upload. |

The first guess was that both had one cause. After the fix for nginx, HAProxy still hung, with unread bytes on both of its sockets.
etcd passed the same test 4 times of 4, probably because its windows grow.

## Options for HAProxy

| Option | Verdict |
|---|---|
| Document `mode tcp`, or a connection for each stream | The default configuration would still hang. |
| Large windows for all clients, lowered when memory is scarce | A burst from many API servers would be refused instead of delayed. grpc-go repeats a refused stream only up to 256 KiB. |
| Hold back the connection's window instead | Small requests would wait behind large ones, against P9. |
| Large windows for a peer that opens its connection window fully (chosen) | Both proxies do that, and grpc-go does not. Such a peer's unadmitted bytes are charged, and a request beyond the budget is refused. |

All sizes then passed through both proxies, with and without TLS, 3 times of 3.

## Found on the way

A request that was complete before its admission ran at once with the charge of its prefix. Its admission timer stayed armed, so by reading, a
write that was still open after 12 s could get a definite refusal and apply later. A request now waits for its admission even if it is complete.

## nginx's limits on a client's connection

A model tester saw 18 writes of an API server fail with `the connection is draining`, once. With nginx 1.22.1, 200 concurrent callers of one client ran for 5 s:

| Settings | Puts | Connections |
|---|---|---|
| Defaults | 25,253 | 26 |
| `keepalive_requests 4000000000`, `keepalive_time 1s` | 32,776 | 5 |
| `keepalive_requests 4000000000`, `keepalive_time 365d` | 34,599 | 1 |

No put failed in these runs, so the reconnections are only the probable cause of those failures.
