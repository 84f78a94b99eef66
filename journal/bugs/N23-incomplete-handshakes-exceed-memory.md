# N23: incomplete TLS handshakes exceed the memory limit

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** 3,840 connections that stopped inside a ClientHello of 64 KiB took a gateway and a storage node to about 480 of 256 MiB.
- **Cause:** nothing counted the buffers of crypto/tls.
- **Fix:** the slots of [N21](N21-peer-port-exhausts-descriptors.md), on all three ports. Their number follows from the memory limit, and each may read 32 KiB.
  A client connection takes its slot at its first byte. The peaks are now 119 and 149 MiB.
- **Cost:** a client's certificate chain must fit in those 32 KiB.
- **Not fixed:** silent connections without a certificate still count toward a gateway's connection limit for a minute. `TestKnownIssueSilentConnectionsExhaustTheConnectionLimit` is the expected failure.
- **Tests:** `TestClientEvictsStalledHandshake` in `internal/gateway/grpcserver`, and `TestInputIsLimitedUntilTheHandshakeFinishes` in `internal/net/handshake`.
