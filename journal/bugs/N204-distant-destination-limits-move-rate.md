# N204: the destination of a move stores 1 MiB for each round trip to its followers

**Found by** a model tester of the promise record. **State:** fixed, up to the limit of the kernel's send buffer.

- **How it showed:** with the destination's replicas 0.4 s apart, a move copied 2.3 MiB/s. The promised minimum is 4.
- **Cause:** at most 1 MiB and 16 chunks could be unapplied.
- **Fix:** both limits grow with the fastest import's latency, to 8 MiB at 1 s.
- **Result:** one run each on a busy machine, for the copy of 100 MiB.

  | Round trip | Default `net.ipv4.tcp_wmem` (4 MiB) | 32 MiB |
  |---|---|---|
  | 0.4 s | 6.0 MiB/s | 6.9 MiB/s |
  | 1.2 s | 1.9 MiB/s | 4.8 MiB/s |

- **Wrong guess:** that the limit of bytes sufficed. The test passed with it alone, but real processes copied 3.2 MiB/s at 0.4 s.
- **Cost:** with distant followers, the destination's own writes can wait behind 8 MiB.
- **What remains:** one connection carries about 2.3 MiB for each round trip with the default buffer, which is below the minimum from about 0.6 s.
  It has no small fix: on many systems `net.core.wmem_max` limits `SO_SNDBUF` to less than the automatic size, and several connections to a peer would reorder Raft's messages.
- **Test:** `TestDistantFollowersOfTheDestinationAllowTheMinimumCopyRate` fails without the fix.
  `TestKnownIssueDefaultSendBufferLimitsTheCopyRate` is the expected failure for the rest. It models the measured 2.3 MiB in simulated time, and 32 MiB take 31 s instead of at most 12.8 s.
  `TestDocumentedSendBufferAllowsTheMinimumCopyRate` is its control. The first model reordered queued messages, so the move did not end.
- **Lead:** in that model, messages wait for up to 3 s behind the copy, and the destination's leader changes twice. Real processes were not checked for that.
