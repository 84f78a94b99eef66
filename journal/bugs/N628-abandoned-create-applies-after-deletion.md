# N628: a deleted RoleBinding returns when a paused gateway resumes

**Found by** a model tester of the API servers, at d7491697. **State:** fixed.

- **Promise:** AS2. A pause may cost time, but no right answer. "At most once" holds for each attempt, and the manual does not say that one can apply long after its error.
- **Steps** (`abandoned-create-applies-after-deletion.py`): stop one of kshard-apiserver's two gateways for 8 s. Each of 8 clients creates a RoleBinding, repeats that after an error,
  deletes it and reads it. About half of them get 500, 201, 200 and 404.
- **Result:** after the gateway had resumed, each of those RoleBindings existed again: 4 and 3 in two runs. kube-apiserver 1.37 waits for the gateway, and none returned.
- **Cause:** `failover` closes the connection after 1 s and fails the request. The Txn is still in the gateway's socket. The gateway executes it although the client has closed that connection,
  and its comparison, that the key is absent, holds again. [N627](N627-gateway-pause-duplicates-node-ports.md) has the same trigger.

Upstream has the same flaw once its request has failed. With kube-apiserver 1.37, deleted RoleBindings returned after a gateway's pause of 70 s, and on three members of etcd
after pauses of 8 and 70 s (`BACKEND=etcd CONTROL=1`, one run each). So the defect is that 1 s suffices.

**Fix and test:** those of N627.
