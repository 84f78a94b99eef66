# N822: an erasure mostly sleeps on saturated nodes

**Found by** a model tester, as a lead: an erasure did not end on small nodes under load. **State:** fixed.

- **How it showed:** on two saturated CPUs, a shard of 130 MiB took 67 s, of which 51 were delays. Single steps took up to 11 s.
- **Cause:** the delay after a step was three times its duration, which includes the wait for a core. The erasure thus yielded twice.
- **Fix:** the delay is at most 3 s. On six nodes of 0.2 cores, an erasure that had not ended after 133 s took 54 s (one run each).
- **Cost:** a step of over 1 s is followed by less than three times its duration, also on a slow disk. During the rewrite, the runs completed 3,000 to 4,900 writes a second before, and 4,300 to 4,800 after. Reads were too uneven to compare.
- **Test:** `TestSlowStepOfAnErasureIsFollowedByAShortDelay` fails without the bound.
