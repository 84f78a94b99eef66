# F18: after an import, `backup --time` saved a wrong state

- **Found by:** a model tester of backup and recovery.
- **How it showed:** Every time during the import gave one revision, whose state could be later than that time.
- **Cause:** The end of an ingest cleared the replicated timeline, but not the leader's own finer one.
- **Fix:** Both are cleared, and a revision below that of the ingest's end is never returned. Such a time is refused.
- **Cost:** None.
- **Test:** `TestTimeDuringAnIngestHasNoRevision` (catalog).
