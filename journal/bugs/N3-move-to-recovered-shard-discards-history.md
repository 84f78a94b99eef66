# N3: a move to a recovered shard discarded healthy history

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Lists and watches of the moved keys from before the recovery expired.
- **Cause:** The recovery set the compaction revision of the whole successor.
- **Fix:** In format 5 it does not. Gateways already expire the recovered spans, and know the recovery whenever they know the successor.
- **Notes:** Prefetched pages lacked that check, as the tester had read. A shard whose history disk pressure has shortened still shortens that of arriving keys.
- **Cost:** The successor keeps its unreadable history until the next compaction.
- **Test:** `TestRecoveryExpiresOnlyTheRecoveredSpans` (catalog), `TestRecoveryInvalidatesASpeculativePage` (gateway).
