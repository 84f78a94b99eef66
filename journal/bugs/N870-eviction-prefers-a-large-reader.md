# N870: a connection that reads loses its response before stalled ones with smaller responses

**Found by** a model's review of the fix of [N25](N25-slow-readers-drop-other-responses.md). **State:** fixed.

- **How it showed:** in a unit test, a response of 1 MiB in transfer was evicted beside 120 stalled ones of 512 KiB. Its connection then counted as a slow reader.
- **Cause:** the holders were ordered by size, and by their last transfer only among equals.
- **Fix:** the order of the last transfers decides alone. A counter gives that order, because the worker's clock advances only once a second.
- **Test:** `TestEvictionSparesAReadingConnectionBesideStalledOnes` in `internal/gateway/grpcserver`.
