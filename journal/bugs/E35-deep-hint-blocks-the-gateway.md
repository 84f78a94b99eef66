# E35: a hint with a path of 8,000 names blocked a gateway

**Found by** a model tester. **State:** fixed.

- **How it showed:** with two objects of that depth, another connection's reads stalled for 8.0 s. The longest gap is now 0.1 s.
- **Cause:** each name of a path scanned its whole parent again, on the event loop.
- **Fix:** one recursive scan follows the path and reads each byte once. The check of a path's syntax no longer builds a character set for each name.
- **Rejected by reasoning:** a limit on the depth. Indexes store the results, so they may not change within a format.
- **Cost:** none.
- **Tests:** `TestDeepPathReadsTheObjectOnce`, and `FuzzFindJSONPath`, which compares both algorithms (kubeobject).
