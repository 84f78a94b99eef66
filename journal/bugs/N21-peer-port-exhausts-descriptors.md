# N21: idle connections to the peer port stop a node

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** with a limit of 4,096 open files, as many silent connections to each peer port made all storage nodes exit.
- **Cause:** the peer port accepted without a bound. The metrics port had one, but silent connections could fill it and block `/livez`.
- **Fix:** `net/handshake` gives each port a number of slots. Further connections wait in the kernel. While one waits, the oldest handshake is closed
  after 2 s. Each eviction halves that time, down to 50 ms. A metrics connection needs no certificate, so it holds its slot until it closes.
- **Rejected:** evicting at once, with which a burst of real nodes evicts itself, and a fixed timeout, with which a real node waits behind the whole queue.
- **Cost:** a metrics connection serves one request. During a lasting flood of connections, a real handshake of more than 50 ms fails too.
- **Tests:** `TestPeerEvictsSilentConnection` in `internal/net/transport`, and those of `internal/net/handshake`.
