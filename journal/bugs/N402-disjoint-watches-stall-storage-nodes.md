# N402: disjoint watches inside one namespace stall the storage nodes

**Found by** [a model tester of the clients](../testers/client-sequences.md). **State:** fixed. v0.4.0 has it too.

- **How it showed:** with 90,000 prefix watches and 3,000 puts/s, another shard waited for over 9 s. The slowest put of `disjoint-watches-stall-storage-nodes` now takes 0.24 s (one run).
- **Cause:** a replica indexed its feeds by key, namespace and type, so each event and each removal scanned all feeds of the namespace.
- **Fix:** the replica uses the gateway's interval tree, which is now `keyspace.SpanIndex`. An event costs a search of that tree instead of up to three of its four map lookups.
- **Test:** `TestEventDoesNotScanTheFeedsOfItsNamespace` in `internal/replica` fails without the fix.
