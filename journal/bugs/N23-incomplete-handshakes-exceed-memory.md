# N23: incomplete TLS handshakes exceed the memory limit

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** 3,840 connections that stopped inside a ClientHello of 64 KiB took a gateway and a storage node to about 480 of 256 MiB.
- **Cause:** nothing counted the buffers of crypto/tls.
- **Fix:** the slots of [N21](N21-peer-port-exhausts-descriptors.md), on all three ports. Their number follows from the memory limit, and each may read 32 KiB.
  A client connection takes its slot at its first byte. The peaks are now 119 and 149 MiB.
- **Cost:** a client's certificate chain must fit in those 32 KiB.
- **Remainder (D23), fixed:** silent connections counted toward a gateway's connection limit for a minute. At that limit, a new connection now replaces the oldest one that is still in its handshake.
  Beside 4,500 silent connections and more, 0 of 2 new clients connected before, and 5 of 5 do within 0.1 s. `TestIncompleteHandshakesKeepOutNoClient` shows it.
  A handshake can still be replaced if, while it runs, more connections arrive than the established ones leave free.
- **Tests:** `TestClientEvictsStalledHandshake` in `internal/gateway/grpcserver`, and `TestInputIsLimitedUntilTheHandshakeFinishes` in `internal/net/handshake`.
