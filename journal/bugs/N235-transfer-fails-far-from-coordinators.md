# N235: no leadership transfer succeeds between replicas that are far from the coordinators

**Found by** a failure of `TestOnlyAStalledDiskOutweighsFollowersThatAreFarFromTheCoordinators` after the fix of N231 had changed its timing. **State:** fixed.

- **How it showed:** with 0.6 s to the coordinators, 0 of 30 simulated transfers succeeded, with or without that fix. The balancer repeated one every 6 s, and each left the shard without a leader for 2 s.
- **Cause:** the successor's vote request waited for its attestation, and the former leader campaigned meanwhile.
- **Fix:** the election timeout includes the latency of the coordinators (`getAttestationLatency`). 30 of 30 then succeeded.
- **Cost:** an election that fails is repeated later on such links.
- **Test:** `TestTransferSucceedsBetweenReplicasThatAreFarFromTheCoordinators` in `internal/coordinator/controller`, which fails without the fix.
