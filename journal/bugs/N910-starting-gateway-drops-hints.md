# N910: a starting gateway drops selector hints

**Found by** a model tester of the core. **State:** fixed.

- **How it showed:** a watch that reached a gateway before its catalog stayed unfiltered while it was open, with 50 events instead of 1. A list returned all keys. No object was omitted.
- **Cause:** the gateway checked for format 6 when the request arrived, before it knew the format.
- **Fix:** lists and watches check it after their sequencer read, for which a resumed watch waits only if it would lose its hint. The tester's script then passed 3 of 3 times.
- **Tests:** `TestListThatPrecedesTheCatalogKeepsItsHint`, `TestWatchThatPrecedesTheCatalogKeepsItsHint`.
