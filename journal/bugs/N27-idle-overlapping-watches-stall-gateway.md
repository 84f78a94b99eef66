# Idle watches on overlapping ranges stalled a gateway

**Found by** a model tester of clients.

**Symptom.** With 30,000 such watches, `/livez` answered 503 to up to 11 of 44 probes.

**Cause.** Each feed periodically searched all feeds that contain its start, which was quadratic.

**Fix.** That of [N22](N22-overlapping-watches-stall-storage.md) bounds those feeds. None of 80 probes now fails.

**Cost.** See N22.

**Test.** `TestOverlappingWatchesShareFewFeeds`.
