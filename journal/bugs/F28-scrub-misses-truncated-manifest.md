# F28: the scrub misses a truncated manifest

**Found by** a model tester of disks. **State:** fixed.

- **How it showed:** the manifest was emptied on one node after another without an alarm. After a restart no replica opened.
- **Cause:** only Pebble's checkpoint read the manifest, and it accepts an end after any record.
- **Fix:** the scrub opens the checkpoint, and requires the applied index that the running database calls durable. It also checks the owner file, the
  lineage and the marker's target. Altered options, a wrong owner file and a marker of a missing manifest had been missed too.
- **Cost:** one read-only open of each database in each pass.
- **Test:** `TestScrubFindsWhatWouldFailTheNextOpen` in `raftgroup`.
