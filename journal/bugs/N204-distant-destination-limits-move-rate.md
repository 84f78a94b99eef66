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
- **What remains:** one connection carries about 2.3 MiB for each round trip with the default buffer, which is below the minimum from about 0.6 s. It has no test.
  The simulation has no socket buffers, and a delaying proxy acknowledges the bytes itself, so only a delay in the kernel shows it. That needs root, and a rate in real time is not deterministic.
- **Test:** `TestDistantFollowersOfTheDestinationAllowTheMinimumCopyRate` fails without the fix.
