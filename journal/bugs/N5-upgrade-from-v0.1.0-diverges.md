# N5: the upgrade from v0.1.0 makes a lagging replica differ (open)

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A replica that missed a move under v0.1.0 raised `no_majority` after the upgrade. No wrong answer was seen.
- **Cause:** `shouldDeferPages`, which came after v0.1.0 without a flag in the entry, so the two releases store different count pages for one entry.
- **Fix:** None yet.
- **Notes:** An entry does not tell whether v0.1.0 or v0.2.0 has applied it elsewhere, so a replica cannot select the rule. Leaving the count pages out of the comparison would work, but changes the digest that nodes of v0.4.0 compute.
- **Test:** `TestImportStoresTheCountPagesOfTheFirstRelease` (storage/mvcc) is the expected failure. Its checksum comes from the source of v0.1.0.
  Without `shouldDeferPages`, this build stores the same pages.
