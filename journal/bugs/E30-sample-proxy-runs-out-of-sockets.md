# E30: the sample HAProxy runs out of sockets

**Found by** a model tester, on 495467d5. **State:** fixed.

- **How it showed:** 665 of 6,000 watches of 3,000 controllers failed.
- **Cause:** each watch took an HTTP/1.1 connection to its server, under `maxconn 4000`. The rule also missed `watch=True`.
- **Fix:** the watches of a client share an HTTP/2 connection, HAProxy derives its limit from the descriptors, and every value but `false` and `0` is a watch.
- **Rejected:** `http-reuse always`, with which one client that stops reading would block a connection of many.
- **Test:** `TestRoutedWatchesOfOneTypeShareAServer` covers the rule. No test in the repository opens 3,000 connections.
