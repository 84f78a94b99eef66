# On a slow link, reading streams were ended inside a large event

**Found by** a model tester of the fixes for watches.

**Symptom.** 80 clients behind 50 Mbit/s needed 26 s for one large event. After 90 s, 15 had it, and over 350 streams had been ended.

**Cause.** Only the acknowledgement of a whole send counted as progress. F41's fix had halved the timeout.

**Fix.** The gRPC server counts a stream's bytes that pass flow control, and those that its socket accepts while the stream has a send window and waits for the connection. Each 16 KiB restart the timeout.
The server also tries a full socket once a second, because the poller reports it only when a third of its buffer is free. In the reproduction all 80 have the event after 27.6 s, and no stream ends.

**Cost.** One write a second for each full socket. A client that reads over 3.2 KiB/s keeps its memory until it has the response.

**Tests.** `TestStreamThatReceivesALargeEventSlowlyIsNotEnded` and `TestTransferredBytesGrowWhileTheSocketDrains` each fail without their part of the fix.
