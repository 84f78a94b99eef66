# E25: selectors with distinct label keys stall the watches of a type

**Found by** a model tester, on 495467d5. **State:** fixed.

- **How it showed:** beside 300 idle watches, an event arrived after 39 s.
- **Cause:** an object cached one attribute, so the feed parsed it again for each key, partly under its mutex.
- **Fix:** the feed reads all labels once, outside the mutex, and looks up the object's labels in the index. Selectors such as `key` and `key>1` are indexed too. The event now arrives within 0.1 s.
- **Limit:** a selector with only negative requirements still costs its watcher one map lookup for each event.
- **Tests:** `TestRejectingSelectorsAddNoWorkToAnEvent`, `TestIndexVisitsEachSelectorThatMatches`, `FuzzReadLabelsEqualsGetAttribute`.
