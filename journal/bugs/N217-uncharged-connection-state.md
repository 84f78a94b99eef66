# N217: connections that stop inside a frame held uncharged memory

**Found by** a model tester of client protocols, with `partial-frames-exceed-gateway-memory.py` in test/reproductions/client-protocols. **State:** fixed, except for the last case below.

- **How it showed:** 4,000 TLS connections that stopped inside a frame took a gateway of 256 MiB to 316.
- **Cause:** a stalled call was reset, but its connection kept the incomplete frame and the enlarged buffer of TLS.
- **Fix:** while incomplete frames exceed an eighth of the message memory, a connection that has sent nothing of its frame for 2 s is closed. The script peaks at 109 MiB.
- **Test:** `TestConnectionsThatStopInsideAFrameAreClosedAboveTheLimit` calls the new sweep. The script fails without it.
- **Open:** connections that keep sending single bytes, or that all stop within 2 s, still hold that memory. To close them would also close clients on a saturated link.
  A hard bound needs a quarter of today's limit on TLS connections, which the API servers of a small cluster could exceed. `TestKnownIssueTricklingFramesExceedTheirLimit` is the expected failure.
