# N693: six coordinators need an operator after a power loss that follows a replacement

**Found by** `TestClusterSurvivesEachStopThatStatusAllows`, seeds 27 and 133 of its first version. **State:** fixed.

- **How it showed:** status allowed a stop after a coordinator's replacement. All machines lost power, and one coordinator stayed down. The other five waited.
- **Cause:** the entry that dropped the old replica was the catalog's last, so no disk had its commit index. Every view still had a leaving witness, which counts as absent in an even list.
- **Fix:** the controller commits an entry without effect after each change of the catalog's group.
- **Cost:** one entry for each change and each term.
- **Test:** `TestSixCoordinatorsRecoverAloneRightAfterAReplacement`. With only that entry removed, it fails with the error of seed 27, so the seed does not merely pass by a changed trace.
  CI on 6b18c37a, which lacked the fix, failed on that seed.
