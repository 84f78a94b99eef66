# A model tester of the fixes of backups and standbys

The tester wrote none of this code. It ran the unchanged programs on 3 cores, at 3f50fbac, a703c062, 6b18c37a and 832e59b3, beside v0.6.0.
The oracle was the source's last state, or the record of acknowledged writes and of one watch.

## Finds

| ID | Result | Trigger |
|---|---|---|
| [N711](../bugs/N711-standby-skips-across-a-rollback.md) | A promoted standby lacks later writes, or has a stale value | A rollback of the source |
| [N712](../bugs/N712-reused-standby-resurrects-deleted-keys.md) | Deleted keys are back | A cluster that was aborted twice, and a paused follower |
| [N713](../bugs/N713-reused-standby-cannot-revert.md) | No promotion without the location | Such a cluster, and a partly stored segment |
| [N714](../bugs/N714-backup-misses-the-rollback-of-an-idle-cluster.md) | A restore lacks writes after a clean stop | A rollback of an idle cluster while its backup is stopped |
| [N715](../bugs/N715-promotion-refuses-a-rewritten-log.md) | Every promotion with the location fails | The location loses its last segments |
| [N716](../bugs/N716-promotion-fails-beside-a-skip.md) | One promotion fails with false advice | The follower crosses a gap meanwhile |
| [N717](../bugs/N717-revert-misses-a-rewritten-segment.md) | A promoted state never existed | A partly stored segment is lost, saved again, and stored in part again |

The scripts of N711 to N715 passed at 832e59b3, and that of N716 at dc8fdc30.

## What held

| Scenario | Result |
|---|---|
| 10 rounds of 8 faults, in a directory or a mock of S3 with up to 30% errors; 6 rounds chose each program's release at random | The standby and the restores by both releases were exact, and `--verify-only` succeeded. |
| 42 stops of an encrypted backup beside key rotations, gaps, deleted objects, outages, restarts and range deletes | Each exited with status 0, and the restored revision covered every earlier write. 40 states and 3 standbys were exact. Two states differed in 27 and 30 keys, about the number with a TTL of 3 s; the keys were not recorded. All 14 stops without TTLs were exact. |
| 13 promotions after followers and promotions were killed or paused inside a skip | All were exact without a reload. Two needed a repetition, which led to N716. |
| 6 reverts and skips of 15,000 or 30,000 keys, 3 of them on a used cluster at 832e59b3 | Values, versions, counts, hinted lists and TTLs were right. On the used cluster, an erasure left no former value. |
| A partly stored segment beside an upgrade from v0.6.0, the other release's commands, or an earlier catalog recovery | All 4 promotions were exact. |
| SeaweedFS behind a proxy that closed 211 connections | 5 single backups of 48 MiB with their restores, and a standby with a skip, were exact. |
| 22 faults and moves of a source with values of up to 12 KB | No gap was reported. The standby and 4 restores by revision were exact. |
| Keys of 4,096 bytes, binary keys, and empty or 1.5 MB values | A skip was exact, and no rollback was reported. The attempt to interrupt their segment stored nothing, so no revert had them. |
| 10 restores, imports and aborts on a used cluster at 832e59b3, with a node down, or killed or paused near the finish | Reads and watches of a former revision got the former value, were refused, or failed as compacted. None was empty. |
| 230 values of `--time` across 9 faults of the backup or the cluster | None selected a later state. 13 were refused, with a revision to pass. |

## Leads

- 17 of those 230 times selected a state 1.2 to 2.9 s earlier. The documents say 1 s, and the code allows 3 s.
- By reading: a rollback goes unnoticed if both histories delete the same key at the revision of the last saved change.
- By reading: a base that is being read during a rollback may mix both histories.
- By reading: a standby that lags behind a key rotation, and has only the new key, waits for the pruning although a later base would serve.
- The new `--promote` without the location fails on a partly stored segment in v0.6.0 with `format version is 7`, and advises a repetition. Only one with the location succeeds.
- Not run: real S3, policies and expiring credentials, clock steps, and standbys above 30,000 keys.
