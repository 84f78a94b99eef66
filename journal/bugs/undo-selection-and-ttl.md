# An undo ignored a mistyped selector, restored deletions in progress, and extended TTLs

**Found by** a model tester of backup, restore and import, by reading.

**Symptom.** One mistyped `--namespace` among several was ignored. `--overwrite` replaced a live object by a version that was being deleted. A TTL could grow by the undo's duration.

**Cause.** Only the union of the selectors was checked, and only the current value's deletion timestamp. Leases were shared by their end, but a TTL in kshard starts at each write.

**Fix.** Each selector must match an object. Such an overwrite is listed as `terminating` and fails the command, and such a creation is named. An undo shares leases by their TTL.

**Cost.** None.

**Tests.** `TestOverwriteOfLeaseAndOfTerminatingObject`, `TestTTLDoesNotGrowWithDurationOfUndo`.
