# N96: concurrent lists collapse on a saturated link from the storage nodes

**Found by** a model tester of the fixes for connections. **State:** open. v0.4.0 has it too.

- **How it showed:** over a link of 2 MB/s, 55 to 59 of 60 concurrent lists of 0.9 MB had not ended after 60 s. In series they take 31 s.
- **Cause, by reading:** a page times out in `callReplica` after about 1 s while its reply is still queued. That releases its part of the bulk window, the late reply is
  discarded, and the retry queues behind it. Only slow point requests shrink the window.
- **Why it is open:** no fix was tried, because there was no time to test one. A longer timeout alone would delay the retry on another replica.
  A fix should accept late replies, keep their charge until they arrive, and shrink the window when a node that answers pings times out.
- **Test:** `TestKnownIssueConcurrentScansFailOnASaturatedLink` in `internal/net/shardclient`, an expected failure.
