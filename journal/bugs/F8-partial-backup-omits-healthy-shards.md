# F8: `backup --skip-unreachable` omitted healthy shards

- **Found by:** a model tester of backup and recovery.
- **How it showed:** With the first endpoint paused, the command saved 0 objects and exited 0.
- **Cause:** The 10 s that a shard gets ran while the call waited for a silent gateway. The search for the Lease of kube-controller-manager and the owner check had the same fault.
- **Fix:** See F52 for the shared client. `WithConnectedTimeout` counts only the half seconds in which the gateway answered a ping through to the controller. Without a working gateway the command fails.
- **Cost:** Two pings a second for each probe that waits.
- **Test:** `TestConnectedTimeoutRunsOnlyWhileTheGatewayAnswers` (base/admin).
