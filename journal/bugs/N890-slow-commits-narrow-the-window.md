# N890: slow commits narrow a shard's window to its minimum

**Found by** a model tester of [the refusal of overloads](../overload-refusal.md). No release has it. **State:** fixed.

- **How it showed:** with syncs of 300 ms and 3,000 writes/s offered, 70 to 250 succeeded each second, against 1,700 on 91f6ae7a. With syncs of 600 ms, 400 clients of kube-apiserver got 8,407 errors instead of none.
- **Cause:** the window took any latency above its target for a queue. A slow disk delays a write whatever the number of open ones, so the window fell to 64 and stayed there.
- **Fix:** a gateway compares the latency of operations beside at most 64 others with that beside 256 or more. Unless the second is 1.5 times the first, the window does not fall below its initial 1,024.
- **Result:** 1,700 writes/s in the first case, and no error in the second. With syncs of 150 ms, 3,000 of 5,000 writes/s succeed, against 3,300 on 91f6ae7a. One run each.
- **Later fixes:** [N892](N892-stall-keeps-the-window-narrow.md) and [N893](N893-many-gateways-keep-wide-windows.md).
- **Cost:** overloaded storage nodes completed [less](../overload-refusal.md) with the first fix, and were not measured with the later two. A queue delay that the leader reports would replace these guesses.
- **Limits:** commits of over 4 s still narrow the window. If the disk slows down while over 64 operations are open, the window first narrows for a few round trips. After a stall about as long as the latency of the overload that follows, it stays at 1,024, as on 91f6ae7a.
- **Test:** `TestSlowCommitsKeepTheInitialWindow`.
