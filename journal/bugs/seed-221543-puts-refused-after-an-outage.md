# Puts of one type are refused for 2 s after an outage

**Found by** seed 221543 of `kshard-sim` just before b179e19, and seed 5096 of "old disk with absent witnesses" at 7c4fee0. **State:** open; no promise is known to be broken.

- **How it showed:** all groups had leaders, and the liveness check's last two puts each ended with `Unavailable` after 1 s.
- **Cause:** not confirmed. Both seeds send range deletes, and 1 s is `minSuspensionTimeout`. A deletion that the outage interrupted probably still suspended the keys.
- **Wrong guess:** that the small window of seed 5096 was full. A longer check passed that seed, and was reverted, since the other has the default window.
- **Test:** `kshard-sim replay` with those seeds.
