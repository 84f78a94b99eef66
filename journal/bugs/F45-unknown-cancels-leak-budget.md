# Cancels of unknown watches leaked the request budget

**Found by** a model tester of watches.

**Symptom.** After 69,000 such cancels, no client could create a watch.

**Cause.** A request's charge ended with the stream's next response, whatever that answered. An unknown cancel has none. In the other direction, any event released
the charges of requests that were still queued.

**Fix.** The stream reports each finished create and cancel, and whether it has a response. The charge ends at once, or when the client has read that response.

**Cost.** Not measured.

**Test.** `TestCancelsOfUnknownWatchesHoldNoMemory`.
