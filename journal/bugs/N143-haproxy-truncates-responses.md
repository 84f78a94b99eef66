# N143: concurrent large calls fail behind HAProxy 2.6 in `mode http`

**Found by** a model tester of Kubernetes clients. **State:** a defect of HAProxy; the documents recommend a TCP load balancer.

- **How it showed:** with 32 callers and values of up to 500 KB, 0.4% of the calls ended with `unexpected EOF` or without trailers. None did without the proxy, and 7 of 1,186 with etcd 3.7.
  It also failed `TestProxiesWithTLS` in one run of CI. On a busy machine, 5 of about 350 runs of that workload failed.
- **Cause:** HAProxy ends its connection to the server. An instrumented gateway had reset no stream and raised no error, and in two of three failures had received GOAWAY with `INTERNAL_ERROR`.
  The responses at fault mostly ended just below a multiple of HAProxy's buffer of 16 KiB, so the trailers probably did not fit. With buffers of 12 MiB, none of 628 runs failed.
- **Wrong guess:** that the gateway answers before the request's END_STREAM, and that HAProxy drops the response at the RST_STREAM that follows. No successful call got one.
- **Test:** `TestProxiesWithTLS` and `TestProxiesWithoutTLS` run their workload through HAProxy twice. With large buffers nothing may fail.
  With default buffers, an aborted call is reported as this race; a timeout, wrong data or another error fails the test.
