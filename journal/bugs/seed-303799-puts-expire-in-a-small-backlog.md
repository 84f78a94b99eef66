# Puts expire while clients overload a gateway's backlog of large values

**Found by** seed 303799 of `kshard-sim` at c670073 and 98545ef, one of 4,000, and seeds 335752 and 345290 at ae97a5d, two of 20,000. **State:** fixed (D40). A queue now serves its newest request first only after a second without service that leaves 256 requests;
see [the refusal of an overload](../overload-refusal.md) and `TestClosedLoopWritersAreServedInOrder`. The rest of this file describes the state before. At 10cbbfa only 335752 still fails, because the schedules have changed. This is a case of overload, as in [J19](J19-overload-leaves-backlog.md).

- **How it showed:** in the first seed, with one node down, three consecutive puts of the liveness check failed, the last after 20 s. In that minute 619 writes of the same namespace through that gateway succeeded, with a median of 0.12 s, and 106 failed.
- **Cause:** each seed counts each value as large, and lets a gateway send 16 bytes of them to a shard at a time, where production has 4 MiB. Its clients exceed that.
  `RequestQueue` then gives the oldest request only one turn in 16, so that the others stay fast.
- **Evidence:** each seed passes if its clients pause during the check's last two puts, as they do in seeds with a small window.
  Seed 335752 also passes under its full load if the queue serves in order from the start of the check.
  Seed 363769 at 10cbbfa has the same limits and symptom, and was not examined further.
  Seed 401381 at 0f3b856 has the same limit of 16 bytes, and its puts expire while newer ones succeed. It passes if the queue serves in order from second 45,
  just before the check's last put. The move in its report was a wrong lead: it started about 19 s after that put.
- **Verdict:** the system is wrong, so the check is unchanged. Production's limits show it too: with 64 closed-loop writers of 1 MiB and a scripted shard that takes 40 a second,
  writes fail as `Unavailable` after 20 s. In order, each would wait 1.6 s.
- **Test:** `TestKnownIssueOldestWritesOfClosedLoopClientsExpire` in `internal/net/shardclient` runs that case, and 32 writers as its control.

## Attempts

The order exists to keep new requests fast after an outage ([measurements](../scale-overload.md)), which `TestNewOperationsOvertakeTheBacklogOfAnOutage` checks.

| Turns of the oldest request | 64 writers | 160 writers | After an outage |
|---|---|---|---|
| All, once it has waited 10 s | Pass | Pass | Fails: 23,282 requests are open 21 s later |
| One in 2, once it has waited 10 s | Pass | Pass | The same |
| One in 4 | Pass | Pass | Fails: new requests take up to 13.9 s, where the limit is 0.41 s |
| One in 8 | Pass | Fail | Passes |

None was kept. The last only moves the threshold, and lowers the share of new requests from 94% to 88% of the capacity.
Not tried: serving in order only while a flow's length is constant and its backlog would clear within the timeout. That needs measurements of floods on real processes.
