# N114: an etcd member in a crash loop blocks the cut-over

**Found by** a model tester of the second fixes to import, backup and undo. **State:** fixed by [the fence](../import-fence.md).

- **How it showed:** an unlisted follower was up and down for 10 s in turn, and the import kept waiting.
- **Cause:** since the fix of N41, each return of any member restarts the quiet period.
- **Fix:** the wait stays, since an API server may use only that member. The message and the docs now say to stop it.
- **Test:** the control of `restarting-etcd-member-blocks-cutover.py` follows that procedure.
