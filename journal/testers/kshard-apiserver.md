# Finds of a model tester of kshard-apiserver

Tested at 3c049d18, beside kube-apiserver 1.37.2 without its watch cache, on real processes that shared 3 CPUs. The tests are in `test/e2e`.
One wrong admission was found and fixed. No wrong event, bookmark, list page or decision of the Node authorizer was found.

## Admission policies did not get their parameters

- **Severity:** wrong answer. kshard-apiserver admitted a request that kube-apiserver rejects.
- **Trigger:** a ValidatingAdmissionPolicy has `paramKind: Node` and `failurePolicy: Ignore`, and its binding has a `paramRef.selector`.
- **Cause:** policies get their informers from `ForResource` of the shared factory, so a search for typed listers misses them. The store-backed indexer cannot
  list a cluster-scoped type, and `Ignore` turns the error into an admission.
- **Same cause, from the code:** `Fail` rejected every request, and an empty selector panicked. Parameters of the types Pod, Secret, ServiceAccount and
  PersistentVolumeClaim failed while their shard was unreachable, and with a selector in a namespace of over 10,000 objects. Mutating policies share the code.
- **Fix:** `listers/parameters.go` starts an ordinary informer for a replaced type once a policy names it. `/readyz` waits for it only while the server starts.
- **Rejected:** a hinted list for each request, which still fails during an outage. Upstream's dynamic informer, for which `/readyz` does not wait, so that
  each restart would skip the policy for a while.
- **Test:** `TestSharedServerEnforcesPoliciesWithParameters`, which failed in 2 of 2 runs with the unfixed lister.

## The record under faults

`TestSharedServerRecordMatchesModel` has 3 writers, a client of paged lists that continue on either server, and 20 watches with random selectors. Those start with
a snapshot or at an earlier revision, and three read slowly. Each round pauses and kills a gateway and a leader, moves a namespace and compacts. The first adds an index.
A model computes each list and each watch, through its last bookmark, from one unfiltered watch on kube-apiserver. That watch must have each acknowledged write.
At the end, each node must have exactly the Secrets of its pods. `-record-rounds` and `-record-seed` give longer runs.

| Seed, rounds | Acknowledged writes | Lists | Watch events | Bookmarks | Queue overflows | Differences |
|---|---|---|---|---|---|---|
| 2, 9 (first workload) | 3,609 | 2,178 | 26,742 | 312 | not counted | 0 |
| 3, 9 | 4,074 | 2,575 | 47,825 | 534 | 6 | 0 |

- The first workload had no overflow or expiry in a short run, and missed a planted bug that skipped four revisions at the start of a store watch. The current one
  finds a skip of one revision there, and another after an overflow.
- The first long run reported an acknowledged patch that no watch had. The check was wrong: upstream answers a patch between the two steps of a deletion with an
  object that it never stores. The test now requires the deletion after such a response, which has a `deletionTimestamp`.

## Single runs

- **Raw responses.** 279 lists and watches were compared byte for byte, apart from ages in tables: JSON, protobuf, tables and metadata only; live and replayed; pods,
  Services, claims, Jobs with defaulted labels, expiring events, autoscalers, and a custom resource with defaults in one of two versions. Three differed. One had
  another `retryAfterSeconds`. With a `resourceVersion` of 2^63-1 or 2^64-1, upstream overflows and fails, and kshard-apiserver waits.
- **A shard of pods paused for 3 minutes.** Both servers at once revoked the Secret of a deleted pod of a reachable namespace, and granted that of a new one. After
  about 150 s, kshard-apiserver reported an error for the paused namespace and for denials, as documented. The first decisions after the resume were equal again.

## A race in `TestSharedServerRunsWorkloadsWithTLS`

It timed out in one run and was stuck in the next. There, the scheduler had bound a replacement to the drained node just after the API server's restart. It later
refused that node as unschedulable, so the cordon arrived late and was not lost. The likely cause is that each informer reconnects after its own backoff.
The test now repeats the drain until all pods run elsewhere, and passed 4 of 4 runs.

## From the code only

- Each other caller of the replaced listers rejects its request after an error, or charges more quota. PodSecurity warns.
- A pod's binding reads its node, so it fails while that shard is unreachable. The manual now says so.
- If a pod is created again on another node and deleted there, that node keeps its permissions until the first node's watch has seen the first deletion.
- 083e0104, e1ee8e25, a1a5edc9, ed20eb58 and 8281bec1 change only when work runs, and no message. No safety argument uses the tick or its wall-clock origin.
- 6a39ca80 changes encodings of format 6 only. A leader with a stale catalog can drop or rebuild an index, which costs time and no answer.
- Since 9c36174b, the check for a forked view can repeat a heartbeat after a newer one. The controller then has the older report until the next heartbeat.
