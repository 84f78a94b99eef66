# N217: idle streams and connections held memory that nothing was charged for

**Found by** a model tester of client protocols, with `canceled-watches-exceed-gateway-memory` and `partial-frames-exceed-gateway-memory.py` in test/reproductions/client-protocols. **State:** fixed, except for the last case below.

- **How it showed:** open streams whose watches were all canceled took a gateway of 256 MiB to 317. So did 4,000 TLS connections that stopped inside a frame.
- **Cause:** a stream kept the capacity of its tables. A stalled call was reset, but its connection kept the incomplete frame and the enlarged buffer of TLS.
- **Fix:** a stream shrinks its tables at a quarter of their capacity. While incomplete frames exceed an eighth of the message memory, a connection that has sent nothing of its frame for 2 s is closed.
  The scripts peak at 101 and 109 MiB.
- **Tests:** `TestStreamKeepsNoCapacityForCanceledWatches` fails without the fix. `TestConnectionsThatStopInsideAFrameAreClosedAboveTheLimit` calls the new sweep, without which the script gave 316 MiB.
- **Open:** connections that keep sending single bytes, or that all stop within 2 s, still hold that memory. To close them would also close clients on a saturated link.
  A hard bound needs a quarter of today's limit on TLS connections, which the API servers of a small cluster could exceed. `TestKnownIssueTricklingFramesExceedTheirLimit` is the expected failure.
