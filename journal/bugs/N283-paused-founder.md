# N283: a paused coordinator founds a second cluster

**Found by** a model tester of the membership fixes. **State:** fixed. It was a regression of the fix of N212.

- **How it showed:** empty coordinators founded a cluster beside running storage nodes with data, after a pause of 12 s. `paused-founder-creates-empty-cluster.py` now passes (one run).
- **Cause:** the founder counted the replies of a round as present, but took their cluster IDs from the reports, which a pause within the round had expired.
- **Fix:** a reply of the current round with a cluster ID forbids founding, whatever its age.
- **Cost:** none.
- **Test:** `TestPausedFounderKeepsTheRepliesOfItsRound` in `internal/coordinator/catalog`, which fails without the fix.
