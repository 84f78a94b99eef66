# N92: distant TLS clients that connect at once wait beyond the stall bound

**Found by** a model tester of the fixes for connections. **State:** fixed. A regression from [N23](N23-incomplete-handshakes-exceed-memory.md).

- **How it showed:** 3,000 connections to a gateway of 256 MiB took 34 s at a round trip of 600 ms. The bound is 22 s.
- **Cause:** a handshake holds its slot for a round trip, and there was one slot for 64 permitted connections.
- **Fix:** the client port has one for 16.
- **Cost:** stalled handshakes can take an eighth of a gateway's memory instead of a thirty-second.
- **Test:** `TestAllConnectionsOpenWithinTwentyRoundTrips` in `internal/server/process`.
