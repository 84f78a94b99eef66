# N217: connections that stop inside a frame held uncharged memory

**Found by** a model tester of client protocols, with `partial-frames-exceed-gateway-memory.py` in test/reproductions/client-protocols. **State:** fixed.

- **How it showed:** 4,000 TLS connections that stopped inside a frame took a gateway of 256 MiB to 316.
- **Cause:** a stalled call was reset, but its connection kept the incomplete frame and the enlarged buffer of TLS.
- **First fix:** a sweep closed connections that had sent nothing of their frame for 2 s. Connections that sent single bytes escaped it (D29): 4,000 took the gateway to 322 MiB.
- **Fix:** each read charges what its connection keeps, and at once closes the connections that have not completed a frame for longest, while the sum exceeds half of the message memory.
  With [N810](N810-idle-tls-connections-retain-buffers.md), the peak is 129 MiB (one run). [The design](../connection-memory.md) has the alternatives.
- **Cost:** if over about 700 connections for each 256 MiB are inside a full frame and a full TLS record at once, the slowest are closed, even on a saturated link.
- **Test:** `TestPartialFramesNeverExceedTheirLimit` in `internal/gateway/grpcserver`.
