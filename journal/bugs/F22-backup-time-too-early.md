# F22: `backup --time` selected a state that was too early

- **Found by:** a model tester of backup and recovery.
- **How it showed:** 6.5 s early with a silent first endpoint, and up to 17 s after a restart of the catalog's leader.
- **Cause:** Each of eight clients waited for the silent endpoint, and each wait doubled the margin. A new leader continued the catalog's clock from the last sample, and so lost up to 10 s.
- **Fix:** See F52 for the shared client. A new leader adds the time since it applied the last sample, which is never more than has passed.
- **Cost:** Time without a catalog leader now counts toward the age of history, while the next leader's process runs.
- **Test:** `TestLeaderChangesDoNotDelayTheTimeline` (catalog), `TestSilentEndpointsGetOnlyOneProbe` (base/admin).
