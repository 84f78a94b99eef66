# N91: a list on a slow link gets the large puts of its connection reset

**Found by** a model tester of the fixes for connections. **State:** fixed. A regression from [N24](N24-paused-client-blocks-large-writes.md).

- **How it showed:** on an idle gateway behind a link of 1 MB/s, 13 of 16 puts of 800 KB ended with `ENHANCE_YOUR_CALM`.
- **Cause:** the window for each upload waited in the socket behind the list for over 2 s. The connection's own other namespaces, which waited for its upload limit,
  counted as others that need the memory.
- **Fix:** only a request that lacks memory ends stalled uploads.
- **Cost:** none measured. By reading, such an upload still ends if memory is in fact exhausted: the server cannot tell it from that of a paused client.
- **Test:** `TestRequestsDoNotEndTheUploadsOfTheirOwnClient` in `internal/gateway/frontend`.
