# N282: a drain query deletes the only copy of writes that a rollback has lost

**Found by** a model tester of the membership fixes. **State:** fixed. It was a regression of the fix of N225.

- **How it showed:** all nodes but one returned to snapshots and removed a shard. That one deleted its replica, in 2 of 3 runs. `drain-query-deletes-forked-replica.py` now passes 5 of 5, and so does its control.
- **Cause:** the query compared only terms and indexes. Both histories had elected a leader of the same term, and the second log was longer.
- **Fix:** both logs must end in the same term, with the same checksum of its first entry with data. A missing checksum keeps the database.
- **Cost:** the database also stays for the operator if the node knows of the last election, but has applied no entry with data since. The scripts of N225 and N206 still pass (one run each).
- **Test:** `TestForkedReplicaOfARemovedShardIsKeptAlthoughItsPeersWereDrained` in `internal/raftgroup`, which fails without the fix.
