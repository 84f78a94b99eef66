# J7: an undo or a recovery only warned if it could not read the Lease of kube-controller-manager

**Found by** the project's earlier reviews and runs.

**Symptom.** The garbage collector of a running instance then deleted up to 80 of 122 restored objects.

**Cause.** The guard took missing evidence for good news, because a flag that is always needed checks nothing.

**Fix.** The guard cannot tell if a shard that may hold the Lease is unreachable, or if there is no Lease although the ServiceAccount `kube-system/default` shows that
kube-controller-manager has run. An undo then refuses without `--controller-manager-stopped`. A store without Kubernetes needs no flag.
A recovery says so with its plan, and prints another confirmation code, which stands for the same statement. A code from while the Lease was readable is refused.
A Lease that becomes unreadable during the command fails it.

**Cost.** A recovery reads the Lease before it prints its plan, which takes 10 s per unreachable span. An undo beside `--leader-elect=false` needs the flag.

**Tests.** `TestUndoBesideUndetectedCollectorFailsExactlyIfObjectsVanish`, `TestOwnersAreCheckedAfterRecoveryOfTwoShards`.
