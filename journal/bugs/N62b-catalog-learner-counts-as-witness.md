# N62b: a catalog learner counts as a witness

**Found by** [a model tester of the witness protocol](../testers/witness-fixes.md), as W4. **State:** fixed from format 5.

- **How it showed:** the successor of a drained coordinator and one other coordinator failed. The catalog's healthy majority committed nothing.
- **Cause:** the list of witnesses changed when the replacement was planned.
- **Fix:** the catalog's command `SetWitnesses` makes a successor a witness once it votes.
- **Cost:** see [N62](N62-majority-needs-other-nodes.md).
- **Test:** `TestCatalogCommitsWithoutAVoterAndTheSuccessorOfAnother` in `internal/coordinator/controller`.
