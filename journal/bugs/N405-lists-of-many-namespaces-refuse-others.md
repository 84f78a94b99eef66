# N405: a flood of lists over many namespaces gets other clients' lists refused

**Found by** [a model tester of the clients](../testers/client-sequences.md). **State:** fixed. v0.4.0 has it too.

- **How it showed:** beside 10,000 callers in 6,000 namespaces, 4 of 32 lists of another connection were refused. In `lists-of-many-namespaces-refuse-others`, 0 of 39 now are (one run).
- **Cause:** each namespace is a flow. Light flows filled the pool, and the other client's first call counted like one of them.
- **Fix:** the calls of one connection and type form a group. One that holds at most a quarter of the mean of its pool's groups gets a reserve. No quota is lower than before.
- **Cost:** a full pool can hold 4/7 instead of half of the memory that the other pools leave. During a backlog, a call updates one more counter.
- **Remainder (part of D66), fixed:** a flood from thousands of connections with under four calls each still filled its pool. Each connection may now have one call of up to 4 KiB beyond all quotas.
  Beside 12,000 reads on 4,000 connections to a paused store, 0 of 20 other connections were served before, and all are now. The reserve can take 8 KiB for each permitted connection.
  `TestFloodFromThousandsOfConnectionsLeavesOneCallToAnother` shows it.
- **Test:** `TestFloodWithOneCallPerNamespaceLeavesMemoryForOtherConnectionsAndTypes` in `internal/gateway/frontend` fails without the fix.
