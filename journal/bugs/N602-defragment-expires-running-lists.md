# N602: Defragment expires the running lists at the compaction revision

State: fixed, except for a response that is being sent ([N701](N701-defragment-and-the-write-at-the-compaction-revision.md)). Found by a model tester, at 82a81c1c. It is a remainder of E44, and a needless expiry, not a wrong answer.

## How it showed

`docs/deployment.md` says that reads at revision R of the last `compact` still work after `etcdctl defrag`.

1. Start three nodes with all roles, two shards and `min_retention: 0s`.
2. Put 200 pods, and call Compact with the revision R of the last put.
3. Let 16 clients list the pods at R in a loop, and call Defragment.

In five of six rounds, 8 to 16 lists failed with `required revision has been compacted`: 56 of 56,346. None failed without Defragment, or on etcd.
A checked record under faults had shown it once before.

## Cause

By reading: `resolveErasedSnapshot` (`internal/gateway/erasure_revision.go`) raises the snapshot from R to R+1 only when a list starts, and only if the
gateway's view already has `ErasureRevision`. A list that has started at R then meets the compaction of R+1 in `checkCompaction`, in `awaitHeader` or on a replica.

## Fix

A list that has sent no chunk starts again if it has expired at exactly `ErasureRevision - 1`. It costs nothing else.
The test is `TestDefragmentExpiresNoRunningListAtTheCompactionRevision` (gateway).
