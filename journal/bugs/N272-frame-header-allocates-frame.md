# N272: a peer's frame header allocated up to 128 MiB

**Found by** [a model tester of Kubernetes clients](../testers/kubernetes-clients.md), by reading. A unit test confirmed it; it was not shown on processes. **State:** fixed.

- **Cause:** `readFrames` allocated the whole frame at its header. Each connection that had passed the handshake could hold that much with four bytes.
- **Fix:** the buffer starts at 256 KiB or less, and grows eightfold as it fills.
- **Cost:** up to a seventh of a larger frame is copied once more.
- **Test:** `TestFrameBufferGrowsWithTheReceivedBytes` fails without the fix.
