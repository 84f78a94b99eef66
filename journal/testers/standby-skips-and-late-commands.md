# Skips of a standby, and late admin commands

A model tester ran the unchanged programs of 738661f9 as separate processes, on one overloaded machine. Restores and promotions were compared with their source, key by key.

| Test | Runs | Result |
|---|---|---|
| Promotions after partly stored, damaged and lost segments, rollbacks, recoveries, partitions and paused followers | 69 | Equal |
| Up to three interrupted skips over rollbacks, then a promotion or a revert | 22 | Equal. Five more reverts had a wrong expected state in the script; four were repeated, and are equal. |
| SIGTERM of a backup around a rollback | 24 | Status 0, and equal |
| An idle, compacted cluster through restarts, moves and an erasure | 13 steps | One needless chain, after a delete. The standby loads nothing. |
| TTLs after all nodes were down for 15 s | 1 | Source and standby are both 16 s late. |
| `shard add`, `node remove` and `recover shard` on new, mixed and v0.6.0 clusters; calls and replies delayed by 42 s | 3 | Each applies once. A killed command applies late only on v0.6.0. |
| Founding and activation over a round trip of 1.2 s; restarts beside 37,000 unfinished TLS handshakes | 1 and 12 | Founded in 11 s. Writes resume within 6.1 s. |

## Finds

- **N1011.** A chain that has saved no change has no `LastChange`, so nothing confirms its base. After a rollback to before that base, backup, restore and promotion exit with status 0, keep rolled-back keys and lack acknowledged ones (4 of 4).
  25960d19 has that for a backup's first chain. The new chain of N1010 adds a case that it passes.
- **N1010, new with eaec66f5.** If a backup's last saved change is a delete, and a refused write follows it, a compaction up to the backup's hold starts a new chain. The held states of an outage cannot be restored (3 of 3). Under a load with few conflicts, 0 of 27 outages had it.
- **N1012.** If a partly stored segment with a delete is pruned, and the source has been idle since, no revision is left for the tombstone. The follower replaces all data without any rollback (2 of 2).
- **N1013.** A node that was killed before `shard remove` keeps that shard's data, although it has missed no election (4 of 4). Its database probably lacks the last term. One that was stopped or cut off deletes it, also after a restart.
- **N1014, new with 8a720c75.** After a skip over lost writes, up to 32 objects repeat another's resourceVersion. With 3 of those, moves, a backup and a restore stayed exact.

The controls of N1010 to N1013 pass. 25960d19 has N1012 and N1013.

## Leads

- Not run: a wrong wall clock, D31, D88, `backup --revision` with TTLs, a skip on full disks, and an erasure's result for objects that share a revision.
- Directly after the kill of a distant node, `node remove` said that it still runs (1 of 1), probably because of a heartbeat in transit.
- A follower that resumes after a revert has begun can print `stored and verified`, although the promotion undoes that skip.
