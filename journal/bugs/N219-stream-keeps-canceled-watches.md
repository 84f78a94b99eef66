# N219: an open watch stream kept the memory of its canceled watches

**Found by** a model tester of client protocols, with `canceled-watches-exceed-gateway-memory` in test/reproductions/client-protocols. **State:** fixed.

- **How it showed:** about 550 streams without any open watch took a gateway of 256 MiB to 317.
- **Cause:** the end of a watch released its charge, but the stream's tables never shrank.
- **Fix:** a stream rebuilds them at a quarter of their capacity. The script peaked at 101 MiB, on busy CPUs, where it opens fewer streams.
- **Test:** `TestStreamKeepsNoCapacityForCanceledWatches` fails without the fix.
