# F9: a paused etcd member applied the load's puts after the command had exited

**Found by** a model tester of backup, restore and import.

**Symptom.** An etcd follower was paused during `restore --to-etcd`. The command finished through the other members and exited 0.
When the follower resumed, 5 to 82 acknowledged later updates were reverted.

**Cause.** The puts were unconditional, and were retried as if they were idempotent.

**Fix.** Each put is a Txn that requires a fence key and the absence of its own key (`etcd_fence.go`). The fence key has a lease,
which the command revokes before it verifies the load. Deleting a plain key would not do: a late copy of its creation would bring it back.
That creation also requires an empty etcd, so two loads cannot mix.

**Cost.** Four more requests per load, and two compares per put. The change in throughput was not measured.

**Test.** `TestLateRequestsOfRestoreHaveNoEffect` sends every write of the command again after its exit.
