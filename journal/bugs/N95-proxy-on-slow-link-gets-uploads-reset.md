# N95: the uploads of a proxy on a slow link are reset as stalled

**Found by** a model tester of the fixes for connections. **State:** fixed. A regression from [N24](N24-paused-client-blocks-large-writes.md).

- **How it showed:** behind HAProxy and a link of 1 MB/s, 4 to 6 of 20 puts of 800 KB failed on an idle gateway.
- **Cause:** an admitted request got no input while the link carried the others, and those that waited for the upload limit counted as short of memory.
- **Fix:** a proxy has no upload limit. It saved no memory, because a proxy also sends the requests that wait.
- **Cost:** a paused client behind a proxy can fill its shard's memory for large requests, until its uploads end after 2 s.
  By reading, an upload that gets no turn for 2 s still ends if that memory is in fact exhausted.
- **Test:** `TestProxyHasNoUploadLimit` in `internal/gateway/frontend`.
