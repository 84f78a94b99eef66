# N115: an isolated etcd member hides a running API server from the import

**Found by** a model tester of the second fixes to import, backup and undo. **State:** fixed by [the fence](../import-fence.md).

- **How it showed:** in 4 of 15 runs, after 2 to 3 minutes the import exited with status 0, and etcd then acknowledged a write. v0.4.0 has it too.
- **Cause:** the fix of N41 added 10 s for such a member. The API server's pauses sometimes exceed the resulting 25 s.
- **Fix:** it adds 60 s. That makes the miss less likely; no finite period excludes it.
- **Cost:** a cut-over beside an isolated member takes 75 s, so the script of N46 exceeds its limit again.
- **Test:** `TestFailingMemberExtendsQuietPeriod` in `internal/tools/transfer`.
