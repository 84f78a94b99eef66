# N142: a former gateway blocked a new cluster after it had stopped

- **Found by:** a model tester of Kubernetes clients.
- **How it showed:** Empty coordinators founded no cluster until all restarted at once.
- **Cause:** A reported cluster ID was never cleared, and coordinators relayed it to each other.
- **Fix:** Each report names its node, whose next probe reply replaces it. That of a configured gateway expires after 10 s. A coordinator's report is not relayed.
- **Notes:** N212 lets the other reports expire too.
- **Cost:** The founding waits up to 10 s after the gateway stops.
- **Test:** `TestFormerGatewayPreventsFoundingOnlyWhileItRuns` (catalog).
