# Puts expire while clients overload a gateway's backlog of large values

**Found by** seed 303799 of `kshard-sim` at c670073 and 98545ef, one of 4,000, and seeds 335752 and 345290 at ae97a5d, two of 20,000. **State:** open. The seeds fail; this is a case of overload, as in [J19](J19-overload-leaves-backlog.md).

- **How it showed:** in the first seed, with one node down, three consecutive puts of the liveness check failed, the last after 20 s. In that minute 619 writes of the same namespace through that gateway succeeded, with a median of 0.12 s, and 106 failed.
- **Cause:** each seed counts each value as large, and lets a gateway send 16 bytes of them to a shard at a time, where production has 4 MiB. Its clients exceed that.
  `RequestQueue` then gives the oldest request only one turn in 16, so that the others stay fast.
- **Evidence:** each seed passes if its clients pause during the check's last two puts, as they do in seeds with a small window.
- **Not changed:** that pause would weaken the check. Serving in order would delay every request by the whole backlog ([measurements](../scale-overload.md)).
