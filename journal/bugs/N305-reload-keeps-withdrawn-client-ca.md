# N305: a TLS reload keeps trusting a client CA that the operator has removed

**Found by** [a model tester of the gateway fixes](../testers/gateway-fixes.md). **State:** fixed.

- **How it showed:** the client port's CA file was replaced, and the gateway kept its own certificate. A client of the withdrawn CA still wrote, and one of the new CA was refused, until a restart.
- **Cause:** the fix of [N215](N215-reload-accepts-unusable-certificate.md) verified the port's certificate against that file, and discarded the whole reload. But the file names the issuers of clients.
- **Fix:** on the client port, that verification applies only while the set of CAs is unchanged. Applying it only to a changed certificate was the first idea; that would still have refused a new CA file beside a renewal.
  The peer port keeps the verification, because a node that distrusts its own issuer would refuse its peers too.
- **Cost:** none.
- **Tests:** `TestClientPortReloadsAChangedAuthorityFile`. Both cases failed without the fix.
