# N923: behind the sample HAProxy, a lost API server silently stops its informers

**Found by** a model tester of the clients. **State:** fixed.

- **How it showed:** one of two servers was paused, or its packets were dropped. kube-controller-manager kept its lease, and a new Deployment had no ReplicaSet after 100 s.
- **Cause:** HAProxy marked the server down, but kept its watches, and answered the clients' pings itself.
- **Fix:** `on-marked-down shutdown-sessions` in `deploy/route-watches.haproxy.cfg`. With it, the tester's Deployment got its ReplicaSet at once.
- **Regression:** the first version of the fix also ended the watches of servers that answered with a failure: [N1001](N1001-proxy-ends-watches-in-a-store-outage.md).
- **Test:** `TestRoutedWatchesOfOneTypeShareAServer` pauses a server.
