# A catalog leader that reaches no shard leaves a fenced span without service

**Found by** seed 370297 of `kshard-sim` at 10cbbfa. **State:** open, without a test.

- **How it showed:** under lasting link faults, writes to the span of an aborted move stalled until the check ended after 17 s, which breaks P8.
- **Cause:** the catalog's leader reached no storage node, so its controller requested a transfer four times a second.
  The leader ignored each, because the successor's quorum took 356 ms and its own a few.
- **Tried:** extending `needsCoordinatorRelay` from gateways to coordinators. The seed and a directed test then passed.
  It was not kept, because a test with a fixed seed then met [another bug](range-delete-counts-an-expired-key.md).
