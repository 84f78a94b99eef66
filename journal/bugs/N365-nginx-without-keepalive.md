# N365: without `keepalive`, nginx carries about a tenth of the calls

**Found by** [a model tester of the response fixes](../testers/response-fixes.md). **State:** the documents are corrected.

- **How it showed:** 64 writers needed 35 and 27 s for 6,400 puts, against 1.4 and 3.3 s with `keepalive 100`.
- **Cause:** each call opened a connection with mutual TLS. The settings for [N322](N322-proxy-hides-hung-gateway.md) had forbidden `keepalive`.
- **Fix:** the documents prescribe `keepalive 100`. Undoing those settings had not sufficed, because nginx 1.22 has none by default. In a further run of `concurrent-writes`, the puts took 1.8 s with it and 31 s without.
- **Cost:** up to 100 idle connections for each process of nginx.
- **Test:** `TestDocumentedNginxUpstreamReusesItsConnection` in `test/tools` takes the directive from the document. Without it, 40 puts use 40 connections.
