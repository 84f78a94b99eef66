# N5: the upgrade from v0.1.0 makes a lagging replica differ (fixed in part)

- **Found by:** a model tester of the operator's tools.
- **State:** partly fixed. The rest is D17.
- **How it showed:** A replica that missed a move under v0.1.0 raised `no_majority` after the upgrade. No wrong answer was seen.
- **Cause:** `shouldDeferPages`, which came after v0.1.0 without a flag in the entry, so the two releases store different count pages for one entry.
- **Fix:** When a database opens, its replica drops the log entries that a release before v0.3.0 has applied, which the missing term records show. A follower that lacks them gets a snapshot.
  `upgrade-from-v0.1.0-diverges-replica.py` failed before, and passed 2 of 2.
- **Cost:** After an upgrade from v0.1.0 or v0.2.0, a lagging follower needs a snapshot.
- **Open:** A replica still differs if its own log has such an entry that it has not stored, after a kill or a stop during a move. Format 4 then rebuilds it.
  It cannot select the rule: the entries, the databases and the logs of v0.1.0 and v0.2.0 have the same encodings. Leaving the count pages out of the comparison would hide wrong counts, and change the digest that nodes of v0.4.0 compute.
- **Test:** `TestFollowerGetsASnapshotInsteadOfTheEntriesOfAReleaseWithoutTermRecords` (raftgroup) fails without the fix.
  `TestImportStoresTheCountPagesOfTheFirstRelease` (storage/mvcc) is the expected failure. Its checksum comes from the source of v0.1.0.
