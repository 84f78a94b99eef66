# N213: resumed watches of a type with many parts exceeded the memory limit

**Found by** a model tester of client protocols, with `resumed-watches-of-many-parts` in test/reproductions/client-protocols. **State:** fixed.

- **How it showed:** 3,000 watches on 512 parts took a gateway of 256 MiB to 504. After 60 s, 658 were current, and a put had taken 17 s.
- **Cause:** each start revision got a topic with one source for each part, and a watch was charged for only a few.
- **Fix:** the hub counts the sources beyond eight of a topic. Once they take half of the watch buffer's size, a new watch joins the closest older replay of its range.
  At twice that size, a watch that has none to join is refused. The script peaks at 118 MiB, and all watches are current after 6 s.
  With 14,000 watches on 64 parts it peaks at 210 MiB, and with 12,000 on 512 parts at 245 MiB of 1 GiB.
- **Cost:** such a watch waits for the replay of events that it does not need. Ranges of up to eight parts are unaffected.
- **Rejected:** topics that wait without sources. Slow clients and dead shards would hold the memory that they wait for.
- **Later:** the limit applied only at creation, and refused too much. [N303](N303-replays-get-watches-refused.md) replaced it.
- **Tests:** `TestResumedWatchesOfManyPartsShareTheirReplays` and `TestDistinctWatchesOfManyPartsAreRefusedAtTheLimit` fail without the fix.
