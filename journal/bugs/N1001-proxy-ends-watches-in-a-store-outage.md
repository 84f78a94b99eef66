# N1001: behind the sample HAProxy, a short store outage makes all informers list again

**Found by** a model tester of the API servers. **State:** fixed. No release had it.

- **How it showed:** two of three coordinators were paused for 12 or 15 s. All 90 informers listed again.
- **Cause:** since the fix of [N923](N923-proxy-keeps-watches-of-a-lost-server.md), HAProxy ended the sessions of a server that it marked down. Without the store, the checks of all servers failed or timed out.
- **Fix:** an answer other than 200 is a conditional pass (`error-status L7OKC`), so the server keeps its sessions and gets no new ones. `timeout check` exceeds the time that this answer takes.
  A conditional pass takes effect at the first check, so a stall of 2 s would bring status 503. While no server is ready, the backend `store_outage` therefore forwards to those that lack only the store.
- **Result:** on HAProxy 2.6.12, no informer listed again after an outage of 15 s. N923's Deployment still got its ReplicaSet, with a paused server and with a lost one. A mock of a starting server got no request.
- **Cost:** a third backend to list the servers in. A server that alone loses the store keeps its watches, as in v0.6.0. If another check, such as that of a KMS plugin, fails on all servers, new requests get 503 after one check instead of three.
- **Test:** `TestRoutedWatchesContinueAfterAStoreOutage`.
