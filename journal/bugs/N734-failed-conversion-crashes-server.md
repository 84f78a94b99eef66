# N734: kshard-apiserver panics if a conversion fails for a watch whose client has stalled

**Found by** a model tester of the API tier's fixes, at 43d7f670, which introduced it. **State:** fixed.

- **Promise:** AS2, and one client must not end others.
- **Steps** (`failed-conversion-crashes-server.py`): create 56 custom resources of 2 KB, make their conversion webhook fail, and create another. Resume 25 watches in the other version from
  successive revisions, with HTTP/2's default window of 64 KiB, and read nothing.
- **Result:** the process exits with a nil pointer dereference, in 2 of 2 runs. It survives with a healthy webhook, and kube-apiserver 1.37 survives the failure.
- **Cause:** a failed `sendGroup` leaves `groupBytes` set. `runStates` sets `feed` to nil and then sends the ERROR event. If the channel is full for 250 ms, `shouldAbort` calls `feed.hasHistory`.
- **Fix:** The size of the group is reset on every return.
- **Test:** `TestErrorWaitsForAStalledClient`.
