# Fencing etcd at an import's cut-over

**Problem.** The import inferred from 15 s of silence that etcd had no writer. Each counterexample (F13, N41, N46, N114, N115) added an extension of that period,
and an API server whose only member was down still lost its later writes.

| Option | Result |
|---|---|
| More extensions | No timeout proves that a writer is gone. |
| The `NOSPACE` alarm | Deletes are still acknowledged, and leases expire. |
| The `CORRUPT` alarm (chosen) | Puts, deletes and expiries are refused. Reads, watches and TTL reads work. etcd's health checks fail. |

The alarm's member ID holds the ingest's nonce, so a delayed disarm cannot remove a later import's fence. `import_fence.go` has the invariants.

**Measured** with three members of etcd 3.4.23, 3.5.37 and 3.6.18, one run each. One member was down at the cut-over and caught up by snapshot, and another was killed and restarted afterwards.
All refused puts and deletes, and kept a key past its lease. After `etcdctl alarm disarm`, all accepted writes and had equal hashes. `TestImportFencesMemberThatWasDownAtTheCutover` covers 3.7.4.

**Deleted:** the discovery of members, and the extensions for failing members, returning members, elections and reconnection backoffs.

**Kept:** an outage of etcd still restarts the quiet period. Without that, an import without `--cutover-file` would fence a running control plane after any outage of 15 s.
After a much longer outage it still can, while the API servers are in their backoff. That loses no write.

**Limits.** etcd has no conditional alarm, so an activation that timed out may apply after a failed import has disarmed it. The command says so in that case.
A client that disarms the alarm is detected only until the command exits.
