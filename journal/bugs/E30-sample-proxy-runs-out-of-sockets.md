# E30: the sample HAProxy runs out of sockets

**Found by** a model tester, on 495467d5. **State:** fixed.

- **How it showed:** 665 of 6,000 watches of 3,000 controllers failed.
- **Cause:** each watch took an HTTP/1.1 connection to its server, under `maxconn 4000`. The rule also missed `watch=True`.
- **Fix:** HAProxy derives its limit from the descriptors, and every value but `false` and `0` is a watch.
- **Tried:** HTTP/2 to the servers. A model tester showed that HAProxy 2.6 still opened a connection for each watch (N735). With `http-reuse never` it shared one,
  but a watch that was not read then blocked the others.
- **Test:** `TestRoutedWatchesOfOneTypeShareAServer` covers the rule. No test in the repository opens 3,000 connections.
