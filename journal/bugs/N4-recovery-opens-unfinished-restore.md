# N4: a catalog recovery opened an unfinished restore to clients

- **Found by:** a model tester of the operator's tools.
- **How it showed:** About 12 of 200 objects were served, and the repeated restore was refused.
- **Cause:** The plan dropped `IsIngesting`.
- **Fix:** It keeps it if a shard with a majority is in the last ingest, and no disk has seen that end.
- **Cost:** A restore that finished just before the loss, unknown to every disk, must be repeated.
- **Test:** `TestUnfinishedIngestStaysClosedToClients` (tools/recovery).
