# N872: a watch can join a closed topic, and stays silent

**Found by** a model's review of 0961871c and 4041e706. **State:** fixed. It was not shown on real processes.

- **How it showed:** in the model of the hub, a resumed watch got no event for a minute. It takes more idle topics without watchers than one maintenance run closes, and an indexed replay that ends in that run.
- **Cause:** `closeUnusedTopics` removed topics from `topicsBySpan` only for the spans that it had collected at its start. A topic that left its idle state after that was closed, but stayed selectable.
- **Fix:** one pass releases the unused topics and removes them from both tables. No watcher moves during it.
- **Test:** `TestTopicThatLeavesItsIdleStateDuringMaintenanceLeavesItsSpan`.
