# N381: a refused command that was repeated blocked `recover shard`

- **Found by:** a model tester of the fixes to interrupted commands.
- **How it showed:** A script repeated a refused `node remove` every 2 s. `recover shard` printed no plan, and exited with 1 after 15 s.
- **Cause:** Since 3a249cdf, the reply to each admin call superseded all running calls. A handler that took longer than the interval of the other calls never finished.
- **Fix:** The changes of that commit to the catalog and the admin client are undone. Its fence for `restore --prefix` (N331) stays.
- **Cost:** [N332](N332-interrupted-admin-command.md) was open again until its second fix. That file lists the smaller changes that were rejected.
  A catalog in format 5 on which an unreleased build with that fence has run an admin command no longer opens.
- **Test:** `TestCallNeedsNoRepetitionAfterUnrelatedCalls` (controller).
