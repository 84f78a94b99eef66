# N960: nodes that are over 0.5 s apart found no cluster

**Found by** a model, whose real cluster did not form over a round trip of 1.1 s. **State:** fixed.

- **How it showed:** the first coordinator named running nodes as missing, and never founded the cluster. In simulated time, a coordinator also got no format version from such nodes, which the activation needs.
- **Cause:** each probe had a fixed timeout of 0.5 s.
- **Fix:** a founder's timeout is a quarter of its uptime, from 0.5 to 4 s. A probe of versions has 4 s, because a coordinator does not measure its round trips to gateways.
  The probes of disks and of an outage allow two measured round trips, up to 4 s.
- **Result:** six real processes behind delaying proxies took their first write after the times below, in one run each on a loaded machine.

| Round trip | Before | After |
|---|---|---|
| 0.4 s | 17 s | 12 s; 17 s with TLS |
| 0.7 s | Not run | 29 s |
| 1.1 s | None in 90 s | 56 s, of which 21 s were the first election |

- **Cost:** a node that drops packets delays each round of a founder, or of `finish-upgrade`, by up to 4 s instead of 0.5.
- **Not changed:** `probeCatalogVoters` has 1 s. A new node needs it only while most of the configured nodes are down or replaced.
- **Tests:** `TestFounderHearsNodesBeyondTheProbeTimeout` (catalog) and `TestProbesReachDistantNodes` (simulation).
