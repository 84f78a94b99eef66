# A model tester of backups, standbys and upgrades

The tester wrote none of this code. It ran the unchanged programs of 91f6ae7a and v0.6.0 as separate processes, on 3 cores.
No run lost an acknowledged write or gave a wrong answer, apart from the writes that a recovery gives up.

Its checker resumed watches from past revisions. It compared their events and `prev_kv` with lists at both ends, and with the acknowledged writes.
The data had about 1,100 keys unless noted, so no run filled a leader's cache on purpose.

## N850: a promotion fails beside the follower's reload

- **Severity:** a failed command with wrong advice. A repetition with the location succeeds, with all writes.
- **Trigger:** the follower begins to load the whole backup during the wait of `restore LOCATION --promote`. In format 6, a pruned segment causes that load. In format 7, a location that lost its last segments does.
- **Result:** exit 1, with `The standby has revision R. To promote that state, omit the LOCATION`. The follower has deleted that state.
- **Cause:** in `explainReplayFailure`, the conflict from `advanceRecord` becomes neither `loadRequiredError` nor `errOvertaken`. The fix of [N643](../bugs/N643-promote-and-follower-replace-each-other.md) misses this order.
- **Repeated:** 4 of 4 with `promotion-fails-beside-reload.py`, and 7 times in random runs. Without the follower's load, 2 of 2 pass.

## What held

| Scenario | Result |
|---|---|
| 20 clusters, each replaced by its standby. They had 55 moves, 27 partitions, 17 shard recoveries, 25 catalog recoveries, range deletes, kills and pauses. Two were upgraded from v0.6.0, and six mixed both releases. | 413,403 writes, and no violation in 11,697 replays. 2,863 more replays expired or failed, and were not judged. All 20 promotions and 20 restores by revision equalled the source. |
| 21 erasures in those clusters | No file had a replaced value. |
| An upgrade with TLS, kshard-apiserver, kube-controller-manager and 14 informers; two nodes went back once | No write failed, and no informer relisted. Format 7 activated by itself after 614 s. |
| In that cluster, an undo of a namespace with an encrypted Secret, a recovery of all shards from a stale survivor, and an erasure | The 10 compared objects had their UIDs. Each informer relisted once, at the recovery, and then equalled a list. |
| An undo of a deleted CustomResourceDefinition, and a switch-over, under kshard-apiserver | Lists and a hinted watch were exact. The watch expired after the switch-over. |
| 44 promotions after kills and pauses of the backup and two followers; in 40, the location lost its last segments | 33 equalled the source. 7 failed by N850, and 4 lacked their location during a load ([N672](../bugs/N672-gap-deletes-standby.md)). |
| 27 power losses on ext4, during or after an erasure, or after a promotion or a restore; 9 of the location after a clean stop | Equal states |
| A location that was filled 5 times | Each verification passed, and the standby equalled the source. |
| 12 restores and verifications that a prune overtook | All succeeded, 8 after starting again. |
| Erasures with 30, 21, 12 and 3% of 700 MiB free | The first two succeeded. The others waited for space, and succeeded once they got it. No node exited. |
| 96,000 binary keys: a standby across a pruned log with a killed follower, a past backup and an undo | Equal to the record, also after a promotion that changed 15,046 keys back |
| Watches across an import; 12 TTLs across moves and a promotion; an idle backup across erasures, moves and restarts | Exact; at most 1 s late; no false gap |

## Leads

- After the location loses its last segments, the backup saves the same changes in fewer segments. `skipSegments` takes the lower sequence number for a rollback, so the standby deletes its data although no key went back.
  A reload followed in 32 of 40 runs. Waiting until the log passes the standby's segment would keep it promotable.
- An erasure waits without a limit on a node with under about 20% free. docs/deployment.md does not say so.
- Not run: S3, a full bucket, clock steps, the return to etcd, and a history that a full cache trims.
