# A coordinator without a view lets a replaced shard commit

**Found by** a model tester of the witness protocol, by reading. **State:** fixed.

- **Cause:** a wiped or starting coordinator named no replaced shard, and its reply counted toward the quorum that [J5](J5-replaced-majority-acknowledges.md) relies on.
- **Fix:** its reply says so, and then counts only for votes and for the catalog's commits, through which it gets a view.
- **Cost:** a coordinator that leads a shard attests its marks separately for the shard and the catalog.
- **Test:** `TestCoordinatorWithoutAViewAttestsNoCommitOfAShard` in `internal/raftgroup`. It was not reproduced on real processes.
