# N41: a paused etcd member hid a running API server from the import

**State:** fixed by [the fence](../import-fence.md).

**Found by** a model tester of the fixes to import, backup and undo.

**Symptom.** An idle API server still ran at the cut-over, and a follower outside `--source-endpoints` was paused. The import exited 0, and etcd then acknowledged a write that kshard lacked.

**Cause.** The API server's calls go to all members in turn, and wait at a paused one until the keepalive ends, after up to 40 s. The import probed only the given endpoints, and only a member's return restarted the quiet period.

**Fix.** The import lists etcd's members and probes all of them (`etcd_members.go`). The quiet period starts 40 s after a silent member's last answer. It grows by 10 s while a member answers but commits nothing, and by 40 s if an unlisted member was never reached.
The 10 s are an estimate: they cover two requests that time out at that member. The remaining case of F13 stays open.

**Cost.** A cut-over takes up to 40 s longer, also directly after a member was killed. Each probe has one more local call.

**Tests.** `TestImportWaitsForPausedMemberOutsideItsEndpoints`, `TestFailingMemberExtendsQuietPeriod`.
