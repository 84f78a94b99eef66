# N771: selector lists keep their turns while they wait for a range delete

**Found by** a model tester, in 90ed69dc. **State:** fixed.

- **How it showed:** during a range delete of 16 s, a list by an unindexed selector on another shard stalled for 16 s.
- **Cause:** four lists had the gateway's [turns](../selector-storm.md), and waited for the deletion with them.
- **Fix:** a list gives up its turn before that wait, and queues again afterwards.
- **Test:** `TestFilteredListsThatWaitForADeletionHoldNoTurn`.
