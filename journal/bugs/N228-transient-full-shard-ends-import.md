# N228: a short outage beside a nearly full node ended an import

**Found by** a model tester of the operator's procedures. **State:** fixed.

- **How it showed:** `shard 1 is nearly full`, and the copy started again.
- **Cause:** that status was final, although it lasts only while the majority needs the full node.
- **Fix:** restores, imports and fills retry it.
- **Cost:** a shard that stays full fails the command 2 minutes later.
- **Test:** `TestIngestMayBeRetriedWhileTheMajorityNeedsAFullNode` (controller), which fails without the fix.
