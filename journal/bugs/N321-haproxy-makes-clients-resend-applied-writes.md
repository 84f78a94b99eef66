# N321: behind HAProxy in `mode http`, a gateway's crash applies writes twice

**Found by** a model tester of the API and its clients. **State:** fixed.

- **How it showed:** after `kill -9` of a gateway, stored creates answered `succeeded=false`, and one POST with `generateName` created two objects. No call reported an error.
- **Cause:** when HAProxy 2.6 loses a server, it resets each call that has no response headers with `REFUSED_STREAM`. That code means "not processed", so gRPC resends the request by itself.
  A frame trace showed it after both a FIN and a RST. With etcd 3.7 in the gateway's place, the put of the test below also applies twice.
- **Fix:** for a peer that announces a positive `SETTINGS_MAX_CONCURRENT_STREAMS`, as HAProxy does, the gateway sends a write's response headers and a PING first. The write starts at the acknowledgement.
  After a FIN, a RST or its own timeout, HAProxy then ends the call without trailers. gRPC reports that as `Internal`, and clientv3 does not resend. Reads, nginx and direct clients are unchanged.
- **What did not help:** `http-reuse never`, `option httpclose`, `option http-server-close` and `retry-on none` all leave `REFUSED_STREAM`.
- **Cost:** one more round trip between HAProxy and the gateway for each write. On loopback, 32 writers finished 16,491, 16,157 and 20,487 creates in 6 s, against 17,202, 16,635 and 18,206 before.
- **A client that does not read:** the acknowledgement proves only that HAProxy has the headers. With four crashes while the client had stopped reading, no write applied twice; 77 did before.
- **Limit:** a proxy that ends such a call with `CANCEL` would still cause a second write, because clientv3 resends after `Canceled`. Only HAProxy 2.6.12 was tested.
- **Tests:** `TestWriteAppliesOnceIfHAProxyLosesTheGateway` finds version 2 without the fix. `early_headers_test.go` covers the order of frames.
