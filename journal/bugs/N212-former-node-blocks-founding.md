# N212: an emptied storage node or an unlisted gateway blocks a new cluster

**Found by** a model tester of the client protocols. **State:** fixed.

- **How it showed:** no cluster formed until the coordinators restarted. Both scripts now pass.
- **Cause:** only the founder probes storage nodes, so another coordinator kept their reports. The fix of N142 expired only those of listed gateways.
- **Fix:** every report expires after 10 s. The founder still waits for each storage node of its file.
- **Cost:** a stopped storage node that the file omits no longer prevents the founding. It keeps its files, and exits when it returns.
- **Test:** `TestFormerNodePreventsFoundingOnlyWhileItReports` in `internal/coordinator/catalog`, which fails without the fix.
