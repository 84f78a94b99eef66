# N522: behind nginx, a rolling restart failed the calls of all clients

- **Found by:** a model tester of API servers.
- **How it showed:** every put got status 502 for 7 s, although one of two gateways always served.
- **Cause:** by default, nginx avoids a server for 10 s after one refused connection.
- **Fix:** the documented settings have `fail_timeout=1s`. With it, no put failed in three runs of the script. `max_fails=0` caused [N541](N541-nginx-keeps-using-lost-gateway.md).
- **Cost:** operators must add the setting. nginx then tries a gateway that is down every 1 to 2 s. Restarts of all gateways within 2 s can still fail calls for that time.
- **Test:** `TestDocumentedNginxServersReturnSoonAfterAFailure` (tools). Script: `apiserver-clients/rolling-restart-stops-all-clients`, with the setting in `SERVER_SETTING`.
