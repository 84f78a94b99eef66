# N10: a crash loop of coordinators outran the floor of a first restore

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After 4,200 restarts, the restored cluster was 26 billion revisions below the old one.
- **Cause:** That of F17: 4,096 steps of 2^28 use up the jump of 2^40.
- **Fix:** That of F17. With steps of 2^20, it takes a million restarts more than two a second.
- **Cost:** See F17.
- **Test:** `TestRestartsDoNotOutrunTheRestoreFloor` (catalog).
