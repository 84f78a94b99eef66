# F61: an undo took its own write of the Lease for a running kube-controller-manager

**Found by** a model tester of backup, restore and import.

**Symptom.** `restore --namespace kube-system --overwrite` failed with "acquired its lease during the command".

**Cause.** The final check compared the Lease's revision with that from before the undo.

**Fix.** The undo records the revision of its own write. It does not overwrite a Lease that has changed since the first check, which would hide a real acquisition.

**Cost.** None.

**Tests.** `TestOverwriteOfLeaseAndOfTerminatingObject`.
