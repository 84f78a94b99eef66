# N522: behind nginx, a rolling restart failed the calls of all clients

- **Found by:** a model tester of API servers.
- **How it showed:** every put got status 502 for 7 s, although one of two gateways always served.
- **Cause:** by default, nginx avoids a server for 10 s after one refused connection.
- **Fix:** the documented settings have `max_fails=0`. With it, none of the script's 274 puts failed. By itself, it caused [N541](N541-nginx-keeps-using-lost-gateway.md).
- **Cost:** operators must add the setting. nginx then keeps trying a gateway that is down.
- **Test:** `TestDocumentedNginxServersStayInUseAfterAFailure` (tools). Script: `apiserver-clients/rolling-restart-stops-all-clients`, with the setting in `SERVER_SETTING`.
