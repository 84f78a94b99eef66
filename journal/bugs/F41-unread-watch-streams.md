# Unread watch streams took a gateway past its memory limit

**Found by** a model tester of watches.

**Symptom.** 600 streams that each replayed one large event and were not read took 1,343 MiB at a limit of 512.

**Cause.** Each stream had a window of at least 32 KiB, and any free window admitted a whole event. Nothing bounded the sum, for small events either.

**Fix.** The hub admits each response against a hard limit. It has four steps, by the size of the response and by whether the stream has ever read 256 KiB,
so streams that are never read do not delay those that are. A watcher that waits holds no event. Its turn reserves the memory for at most 1 s, while it reads the event again.
Once the memory is exhausted, stalled streams end after 5 s instead of 10.

**Rejected.** Ending the oldest stream at once instead of waiting. On a saturated link, slow readers would end each other before any had a whole event.

**Cost.** Unread responses may take twice their share. During such a flood, a large event for a stream that has read little waits for stalled streams to end, in periods of 5 s.

**Test.** `TestUnreadStreamsStayWithinTheLimitAndStarveNoReader`, with large and small events, fails without the fix. `TestWatchersThatWaitedForMemoryGetAllEvents` checks the queues.
