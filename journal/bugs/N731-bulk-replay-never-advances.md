# N731: a resumed watch repeats the same read forever, with status 200 and no event

**Found by** a model tester of the API tier's fixes, at 53612f21. **State:** fixed. A fix of E24 introduced it.

- **Promise:** P3, P8, LW5. A watch whose store is healthy delivers its events or an error.
- **With a selector, without a fault** (`hinted-replay-never-advances.py`): update 8 ConfigMaps of 100 KB 5,000 times in all, create one of 100 KB with `app=web`, and resume 20 watches
  with such a selector from before the updates. None gets an event or an error in 100 s, in 2 of 2 runs. If the selected object has 1 KB, all get it within 10 s. After 1,500 updates, all get it within 6 s.
- **On a slow link** (`bulk-replay-never-advances.py`): limit the link from the gateway to 2 MB/s, and resume 10 watches before 3 updates of a ConfigMap of 500 KB. Nine get nothing in 90 s,
  while the link carries 181 MB, in 2 of 2 runs. kube-apiserver 1.37 needs 15 s and 30 MB.
- **Cause:** in `sharedwatch/watcher.go`, a small replay ends at a response above 64 KiB. The bulk replay starts again at the same revision, and `replayIdleTimeout` cancels it after 2 s
  without a complete response. A gateway reports no progress during the first minute of a replay. So if the scan up to that response, or its transfer, takes over 2 s, the two kinds
  alternate forever. Each attempt repeats the scan or the transfer, which slows the others.
- **Fix:** A bulk replay is canceled only while others wait, after 5 s, and that time doubles until it advances.
- **Test:** `TestReplayWithASlowFirstResponseFinishes`.
