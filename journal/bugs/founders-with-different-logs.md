# Two founders of a successor start from different logs

**Found by** seed 65 of `TestShardRecoversFromALostMajority`, in a run with 100 seeds. **State:** fixed.

- **How it showed:** the lost majority returned, and sent the source nine more entries before its node had learned of the recovery. A second survivor had already founded the successor, so the source became a fork.
  By reading, with a later term it would instead have won an election against the successor's acknowledged writes.
- **Cause:** since the fix of N2, a replica with the selected log founds the successor too, while the source did so with whatever log it had.
- **Fix:** a source whose log has advanced founds the successor only if no other founder's node hosted the old shard. A catalog's plan forbids elections in the shards that it replaces, since their replicas run until the catalog arrives.
- **Cost:** if that other founder lacks the selected log, the successor has no data. Status then names `recover catalog`, which uses the source.
- **Test:** `TestSourceWithLaterEntriesFoundsTheSuccessorOnlyAlone` (raftgroup), `TestRolledBackDiskWithTheLongestLogIsTheSource` (tools/recovery).
  The first fails without `mayOutvoteFounder`, and the second without `ForbidElections`.
