# N273: a watch that was opened during a fill did not expire at its end

**Found by** [a model tester of Kubernetes clients](../testers/kubernetes-clients.md), by reading. A unit test confirmed it; it was not shown on processes. **State:** fixed.

- **How it showed:** the watch stayed open, although the same watch expired when it was created after the fill. By reading, it missed no event, since a fill consists of ordinary writes.
- **Cause:** `Hub.handleState` compared only the number of recoveries. The end of a restore or an import was already handled.
- **Fix:** it uses `cluster.AreRecoveriesNewer`.
- **Test:** `TestEndOfAFillExpiresTheWatchesOfItsKeys` fails without the fix.
