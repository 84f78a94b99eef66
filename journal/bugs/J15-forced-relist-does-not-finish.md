# J15: the forced relist of 3,000 watches has not finished at full size

**Found by** the project's earlier runs on separate machines. **State:** open.

- **How it showed:** with 12M objects, three watches were still relisting 15 s after the load had ended. Lists expired and began again.
- **Cause:** not established; see [the runs](../relist-storm.md).
- **Fix:** none tried yet.
- **Test:** none. The case needs the full data set and limited links.
