# N385: an undo that began before the activation of format 5 was not fenced

**Found by** [a model tester of the fixes to interrupted commands](../testers/command-fixes.md). **State:** fixed. Formats before 5 no longer run.

- **How it showed:** format 5 was activated during an undo. Then its gateway was paused, the undo interrupted, and the right file restored.
  When the gateway continued, 18 or 19 of 20 keys got the wrong values.
- **Cause:** the undo used the format version from its start. So its writes compared the mod revision, which the undo floor of N331 ignores, and it sent no fence.
- **Fix:** until it has seen format 5, an undo reads the version before each write and each fence (`transfer/undo_format.go`).
- **Open:** a write that began before the activation, with its retries, and each write of the program of v0.4.0, still compare only the mod revision.
  Such a request is an ordinary compare-and-swap without a read revision, so a shard that refused it would refuse those of other clients too.
- **Failed attempt:** only a new mod revision invalidates such a request, so `--overwrite` was changed to write equal keys too. The delayed write of the expected failure was then refused.
  But docs/undo.md promises not to write those keys, and `TestUndoFailsWhileADeletionIsUnfinished` failed. An undo cannot detect a delayed write, so each one would send an event for every selected key. Kept keys would stay exposed.
- **Cost:** before the activation, one call through the coordinators for each group of concurrent keys. It was not measured. None afterwards.
- **Tests:** `TestUndoFollowsActivationOfFormat5` fails without the fix. `TestKnownIssueUndoDoesNotFenceWritesOfFormat4` (test/migration) shows the open part.
  `undo-across-activation-is-not-fenced.py` and its control passed once each.
