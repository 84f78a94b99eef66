# N111: an import through `etcd grpc-proxy` panics

**Found by** a model tester of the second fixes to import, backup and undo. **State:** fixed.

- **How it showed:** the command ended with a nil pointer panic.
- **Cause:** the fix of N41 lists the members, and that proxy's list has no header.
- **Fix:** members behind it count as unreached.
- **Cost:** the cut-over through that proxy takes 40 s longer.
- **Test:** `TestMembersBehindAProxyCountAsUnreached` in `internal/tools/transfer`.
