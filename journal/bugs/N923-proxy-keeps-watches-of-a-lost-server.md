# N923: behind the sample HAProxy, a lost API server silently stops its informers

**Found by** a model tester of the clients. **State:** fixed.

- **How it showed:** one of two servers was paused, or its packets were dropped. kube-controller-manager kept its lease, and a new Deployment had no ReplicaSet after 100 s.
- **Cause:** HAProxy marked the server down, but kept its watches, and answered the clients' pings itself.
- **Fix:** `on-marked-down shutdown-sessions` in `deploy/route-watches.haproxy.cfg`. With it, the tester's Deployment got its ReplicaSet at once.
- **Cost:** a server whose `/readyz` fails three times loses its open requests too, as in a long shutdown or without the coordinators. If that hits all servers, informers may list again.
- **Test:** `TestRoutedWatchesOfOneTypeShareAServer` pauses a server.
