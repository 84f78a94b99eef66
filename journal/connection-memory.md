# The memory of client connections

## Problem

Sweeps ended the holders of memory seconds after they had taken it. Within that delay, connections took a gateway past its limit (N217),
or kept out other clients (N23) and their responses (N25).

## Options

The sizes are computed from the limits in the code. Only the last option was built.

| Option | Result |
|---|---|
| Reserve each connection's worst case after its handshake | That is about 170 KiB: 70 for the record buffer of crypto/tls, 64 for a handshake message, and 16 each for a frame and a header. A gateway promises one connection for each 64 KiB of its whole memory. |
| Also reserve one response | An object has up to 1.5 MiB, so a gateway of 256 MiB would accept 30 connections. |
| Stop reading while the budget is full | Connections that trickle keep it full, and then no upload proceeds. |
| Pass crypto/tls one record at a time | Its buffer stays at 18 to 36 KiB instead of 70, but 4,096 idle connections still hold 72 to 144 MiB. |
| An own TLS record layer | It needs no private fields, but duplicates security-critical code. |
| **Keep nothing while idle, and evict at the allocation** | Chosen. |

## The rule

The step that needs the memory also frees it, so no limit is exceeded between two sweeps, and a newcomer is served.

| Resource | Evicted | File in `internal/gateway/grpcserver` |
|---|---|---|
| Connections | The oldest incomplete handshake | `pending_connections.go` |
| Incomplete records, frames and headers | The connection that has not completed a frame for longest | `partial_input.go` |
| The reserve for large responses | The newest response of the holder that has transferred nothing for longest | `response_eviction.go` |

If every newcomer could evict, clients that are all slow would evict each other, and none would finish. A connection that has lost its last response therefore evicts none for a minute.

The limit on connections is unchanged. The bug reports have the measurements.
