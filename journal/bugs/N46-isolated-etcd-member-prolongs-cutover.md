# N46: an isolated etcd member prolonged the cut-over

**State:** fixed by [the fence](../import-fence.md).

**Found by** a model tester of the fixes to import, backup and undo.

**Symptom.** With one follower cut off from its peers, the cut-over of 200,000 keys took 124 and 223 s. v0.4.0 took 22 s.

**Cause.** Each third call of the final comparison, which the fix of F14 added, waited 7 s at that member.

**Fix.** Every repeated call to etcd requires a leader, so such a member refuses it at once.

**Cost.** None known. The reproduction takes 25.1 s, of which 10 s are the extension of N41.

**Test.** `TestCallsRequireLeaderAndRetryWithoutOne`.
