# F16: `restore --overwrite` made the garbage collector delete live objects

**Found by** a model tester of backup, restore and import.

**Symptom.** An owner that had been created again got its old UID back. The command exited 0 and named no orphan, and the garbage collector deleted the newer dependent.

**Cause.** The owner check saw only the file's objects.

**Fix.** An overwrite starts with a dry run. If that removes a UID, the command reads the cluster, names each object that would lose its last owner, and refuses
without `--allow-orphans` (`merge_dependents.go`). It checks again after the writes. A check only there would not do: after an interruption, the repeated command no
longer knows the removed UIDs. If the owner or a dependent is encrypted, it names each candidate that was written in the owner's scope since the owner's creation.

**Cost.** `--overwrite` reads each selected key twice. If a UID changes, it reads the whole cluster twice, and needs every shard. Not measured.

**Tests.** `TestOverwriteNamesLiveObjectsThatLoseTheirOwner`.
