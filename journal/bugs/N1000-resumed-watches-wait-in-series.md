# N1000: resumed watches wait for the coordinators in series

**Found by** [a model tester](../testers/watch-creates-and-hung-webhooks.md) of the fix of [D12](N524-created-header-precedes-write.md). No release has it. **State:** fixed.

- **How it showed:** a gateway with 5,000 watches of one clientv3 stream was killed, at a read latency of 3.9 ms. The last watch got its next event after 18.8 s, against 0.8 s before that fix.
  Through kube-apiserver on busy CPUs it took 36.7 s, against 2.0.
- **Cause:** clientv3 sends a stream's next create only after the response to the previous one, and each response awaited a sequencer read.
- **Fix:** D12's fix is reverted, because a stall above 10 s is worse than an old header that Kubernetes ignores.
- **Test:** `TestDeadShardStallsOnlyItsWatches` again requires that a resumed watch is created without that read.
