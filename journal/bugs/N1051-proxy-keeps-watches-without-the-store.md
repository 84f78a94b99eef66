# N1051: the sample HAProxy keeps the watches of an API server that alone has lost the store

**Found by** [the independent promise check](../promise-check-final.md). v0.6.0 has the same configuration for this case. **State:** open.

- **How it showed:** one of two API servers lost its link to the gateways. kube-controller-manager renewed its Lease through the other, and saw no change for 575 s.
- **Cause:** HAProxy keeps the sessions of a server that answers its check with a failure, and the server keeps its watches open while it waits for the store.
- **Tried:** ending the sessions of every server that fails its check cured this. But then [a short outage of the store made all informers list again](N1001-proxy-ends-watches-in-a-store-outage.md), which is worse.
- **Not tried:** ending them only while another server is ready.
- **Workaround:** stop the server whose `/readyz` alone fails.
- **Test:** `TestKnownIssueRoutedWatchStaysOnAServerWithoutTheStore` (e2e) is the expected failure.
