# N572: N552 remains if the first return to etcd takes long

**Found by** a model tester of the fix of N551. **State:** fixed by [the clock rule](../revision-floors.md), which also replaced the tests below.

- **How it showed:** with 30 s between steps 2 and 4 of N552's first return, the second one continued 58 million below a revision that clients had seen, and a resumed watch stayed silent (`floor-fixes/delayed-load-lowers-second-export.py`).
- **Cause:** the record pairs the revision of step 2 with the time of step 4. It exceeds the unlinked restore only once that is older than the delay.
- **No fix was built.** It needs the link that [N571](N571-restore-after-round-trip-lowers-revisions.md) lacks, whose expected failure shows that cause. This sequence has no test of its own.
