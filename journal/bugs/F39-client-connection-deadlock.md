# F39: a gateway and a clientv3 connection deadlock

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** after 2 s of packet loss on a busy connection, all four socket queues stayed full until the client's keepalive ended it.
- **Cause:** the gateway read nothing from a socket while it had unsent output. grpc-go reads nothing while its blocked writer has 100 control items.
- **Fix:** a backlog that lasts until the worker's next sweep, at most 1 s, no longer stops the reading. The response budgets bound the memory. Reading
  stops only at 256 KiB of unsent control frames and refusals, and the stall timeout then closes the connection.
- **Rejected:** reading during every backlog. The short ones of an overload would drop responses where they now slow the client down.
- **Cost:** none measured.
- **Test:** `TestClientThatReadsOnlyAfterItsWritesDoesNotDeadlock` in `internal/gateway/grpcserver`.
