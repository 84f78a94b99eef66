# N544: the refusals of a leader that cannot commit count as progress

**Found by** [a model tester](../testers/link-fixes.md) of the fixes of N511 to N513. It is a remainder of N513. **State:** open.

- **How it showed:** both followers' disks stalled, and large puts filled the leader's backlog. 14 s later, a gateway held 100 of 100 small puts for 23 s, instead of refusing them (`link-fixes/busy-replies-hide-stalled-shard.py`).
- **Cause:** `admitWrite` answers `StatusBusy`, and `recordOperationReply` counts any reply to a write as progress.
- **No fix was built,** for lack of time to test one on real processes. It would ignore `StatusBusy` there.
  A working leader sends that status too, under overload or during a move, so the gateway could then refuse requests that would have succeeded, and end writes with an unknown outcome.
- **Test:** `TestKnownIssueBusyRepliesHideAStalledShard` (shardclient, scripted leaders) is expected to fail. Its control without refusals passes, and a scratch patch with that change removed the symptom.
