# N735: the sample HAProxy still takes one connection for each watch

**Found by** a model tester of the API tier's fixes, at 44844806. **State:** fixed.

- **Promise:** the fix of E30, and the sample's comments, which size the descriptors for one connection of each client to each server.
- **Steps** (`haproxy-does-not-multiplex-watches.py`): start 60 informers of one client-go client behind the sample, with HAProxy 2.6.12.
- **Result:** 1 connection from the client and 60 to the server, in 2 of 2 runs. So the descriptors and the local ports grow with the watches. Their exhaustion was not measured.
- **Cause:** with the default `http-reuse safe`, HAProxy adds no request to a busy HTTP/2 connection that it has negotiated by ALPN. `http-reuse never` and `always` each give 1 connection.
- **Not a fix:** with `http-reuse never`, one watch that the client does not read stops all its informers: 0 of 600 updates arrived in 60 s (`unread-watch-blocks-others-behind-haproxy.py`).
  With the sample as it is, all arrive within 0.1 s.
- **Fix:** The sample keeps one HTTP/1.1 connection for each watch, and its header says so.
