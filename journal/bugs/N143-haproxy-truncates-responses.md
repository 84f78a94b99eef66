# N143: concurrent large calls fail behind HAProxy 2.6 in `mode http`

**Found by** a model tester of Kubernetes clients. **State:** not in kshard, as far as known.

- **How it showed:** with 32 callers and values of up to 500 KB, 0.4% of the calls ended with `unexpected EOF` or without trailers. None did without the proxy.
- **Cause:** not determined. etcd 3.7 failed 7 of 1,186 calls behind the same proxy.
- **Change:** the documents recommend a TCP load balancer.
- **Test:** `test/reproductions/kubernetes-clients/haproxy-truncates-responses`.
