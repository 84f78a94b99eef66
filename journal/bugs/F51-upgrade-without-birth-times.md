# F51: the upgrade from v0.3.0 stops on a file system without birth times

**Found by** a model tester of operations. **State:** fixed.

- **How it showed:** the first upgraded node called its own directory a copy, and waited for peers that cannot answer that question.
- **Cause:** v0.3.0 recorded an inode number with a zero birth time. v0.4.0 identifies such a file by its generation, and compared the two strings.
- **Fix:** that record matches the same inode number. It stays until format 4 is active, so that the node can go back, and is then replaced by the stronger form.
- **Cost:** until the activation, a copy that reuses the inode number goes unnoticed, as in v0.3.0.
- **Test:** `TestInodeNumberOfAnEarlierReleaseCountsUntilTheActivation` in `internal/raftgroup`.
