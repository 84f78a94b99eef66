# F60: `shard remove` and `node remove` exited 1 after they had succeeded

- **Found by:** model testers of clients and of operations.
- **How it showed:** After a lost reply, or when repeated, the commands said that the shard or node does not exist.
- **Cause:** The retry ran the handler again, on the state that the first attempt had left. `rule clear` and `cancel` likewise reported that there was nothing to do.
- **Fix:** A retry gets the stored reply (F20). A removal also succeeds for a shard ID that was once issued, and in format 5 for one of the last 64 removed nodes. An ID that never existed is still refused. A repeated `node drain` needs no spare node, and `cancel` fails if the outcome of an abort is unknown.
- **Cost:** None measured.
- **Test:** `TestRetryGetsTheFirstReply`, `TestRepeatedRemovalSucceeds` (controller).
