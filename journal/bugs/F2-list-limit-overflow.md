# F2: a list limit overflows

**Found by** a model tester of requests. **State:** fixed.

- **How it showed:** after 19 pages of 150 keys, one page with limit 2^63-1 through kube-apiserver panicked two or three gateways.
- **Cause:** the prefetcher multiplied the limit by a page distance. The negative product made it look for keys after the last one.
- **Fix:** the prefetcher starts nothing after the last page, so the limit that it multiplies is below the number of keys. The front end also
  caps the limit at 2^40 where it decodes it.
- **Rejected:** recovering from a panic in a list's task. The admission's counters would be wrong afterward.
- **Cost:** none.
- **Test:** `FuzzPages` in `internal/gateway` pages with changing limits and strides, and compares each page with the stored keys.
