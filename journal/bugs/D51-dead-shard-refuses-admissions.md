# D51: a dead shard makes kshard-apiserver refuse tokens, admissions and bindings

**Found by** a model tester of kshard-apiserver. **State:** partly fixed. The requests still fail, but with a status that clients retry.

- **Cause:** it holds no copy of service accounts, pods and nodes, and upstream reports a failed read as 401 or 403.
- **Fix:** these requests get 503, which clients retry. They still fail, since they need a key of that shard: a copy is what this server exists to avoid.
- **Test:** `TestSharedServerDeniesWithoutStore`.
