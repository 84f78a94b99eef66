# N792: one failed call makes a storage node dial all nodes

**Found by** a model developer, while reproducing [D38](D38-cpu-shortage-closes-connections.md). **State:** fixed.

- **How it showed:** in the test, a storage node whose dials failed sent messages to 91 nodes.
- **Cause:** it pinged each node that it had tried as a relay and failed to dial, through further relays.
- **Fix:** relays and disconnects add no row to the table of peers. The test now has at most 10 recipients.
- **Test:** `TestFailedDialsDoNotMakeAStorageNodeDialAllOthers`.
