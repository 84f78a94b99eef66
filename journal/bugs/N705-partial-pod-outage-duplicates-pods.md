# N705: a ReplicaSet creates its pods twice while a shard with other pods is down

**Found by** a model tester, as a lead, and reproduced once with kube-controller-manager. **State:** open.

- **How it showed:** with the shard of another namespace's pods down, a new ReplicaSet of 3 had 3 pods for 360 s. After an update of its annotations it had 6.
- **Cause:** the informer of pods stalls, so the controller never sees the pods that it has created. Its expectation of them expires after 5 minutes, and the next sync creates them again.
- **Why it is open:** pods must be divisible, and [no known option](../indivisible-types.md) keeps P3 and P5.
- **Test:** `TestKnownIssueWatchMissesWritesOfAHealthyShard` (gateway) is the expected failure.
