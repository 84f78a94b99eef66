# A model tester of API servers, controllers and their dependencies

Tested at d7491697 on real processes that shared 3 CPUs: kshard-apiserver, kube-apiserver 1.37 without its watch cache, and kube-controller-manager 1.34.
No list or watch was wrong. The finds are wrong decisions of API servers and controllers.

## Finds

| ID | Trigger | Result | Servers |
|---|---|---|---|
| [N621](../bugs/N621-revoked-role-binding-stays-valid.md) | One shard of a split type is down | A deleted RoleBinding stays valid | Both |
| [N622](../bugs/N622-stalled-service-informer-duplicates-cluster-ip.md) | The same | Two Services keep one cluster IP | Both |
| [N623](../bugs/N623-stalled-informer-deletes-orphans.md) | The same | An orphaned claim is deleted | Both |
| [N624](../bugs/N624-stalled-pod-informer-exceeds-quota.md) | The same | A quota of 3 pods admits 12. Controllers create duplicate pods. | Both; duplicates were run only on kshard-apiserver |
| [N625](../bugs/N625-new-policy-skipped-during-outage.md) | The same | A new admission policy is skipped | kshard-apiserver |
| [N626](../bugs/N626-secrets-are-not-decrypted-at-start.md) | A missing key, or a KMS outage | A ready server cannot read Secrets | kshard-apiserver |
| [N627](../bugs/N627-gateway-pause-duplicates-node-ports.md) | A gateway pauses for 3 s | Two Services keep one node port and cluster IP | kshard-apiserver |
| [N628](../bugs/N628-abandoned-create-applies-after-deletion.md) | A gateway pauses for 8 s | A deleted RoleBinding returns | kshard-apiserver; also kube-apiserver on etcd, or after a longer pause |

## What held

**A record with TLS, KMS v2, a conversion webhook and an admission webhook** (`check-record-with-dependencies.py`). Clients of two kshard-apiservers list and watch pods, encrypted Secrets
and a custom resource with random selectors. The conversion changes a label and a selectable field. Watches resume on either server, also after an error event.
The model is one unfiltered watch for each type on kube-apiserver, which must have each acknowledged write. At the end, each node must have exactly the Secrets of its pods.

The faults are kills and pauses of nodes, renewed certificates, moves, index changes, restarts of API servers with a new KMS key, a failing KMS, failing and slow webhooks, and changes of the storage version.

| Seed | Faults | Acknowledged writes | Lists | Watches | Events | Error events, all 500 | Differences |
|---|---|---|---|---|---|---|---|
| 2 | 77 | 4,973 | 1,783 | 227 | 13,190 | 289 | 0 |
| 3 | 44 | 3,199 | 1,111 | 124 | 7,844 | 134 | 0 |

A first run of 60 s reported two requests without a status, which had reused a connection from before a restart. The script now reconnects first. No bug was planted to test the checker.

**Operator procedures** (`check-selectors-after-operations.py`). Indexed lists, resuming informers and node permissions equalled an unfiltered list in 4,992 comparisons:
on etcd, and after an import, a range delete, a restore, a move and a shard's recovery from a stale survivor.

**Watches of a namespace or an object** on a healthy shard started and got updates while the shard with the type's other keys, or with all other types, was down.

## Leads, from the code only

- The cause of N621 to N624 should also restore a PodDisruptionBudget 2 minutes after each eviction, and keep old PodSecurity labels and policy parameters in force.
- The cause of N627 should also release the new node port of an abandoned update.
- If the informers of policies are the last to synchronize at a start, `/readyz` can pass before a parameter informer exists (`listers/parameters.go`).
- Each SubjectAccessReview for another node name starts a watch of pods for 2 to 3 minutes, without a limit on their number.
- `serviceIndexer.ByIndex` blocks a worker of the availability controller for as long as the shard of those EndpointSlices is down.
- Not run: dropped packets with TLS, the handshakes of many API servers after a failover, a real kubelet, and client-go informers outside the API servers and kube-controller-manager.
