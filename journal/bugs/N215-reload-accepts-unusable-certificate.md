# N215: a TLS reload accepts certificates with which handshakes fail

**Found by** [a model tester of client protocols](../testers/client-protocols.md). **State:** fixed.

- **How it showed:** after a node certificate without `clientAuth` was installed, no peer connection could be reopened. A gateway took a certificate of a foreign CA, and new clients refused it.
- **Cause:** a reload verified the chain only for the peer port, and only for `serverAuth`.
- **Fix:** each verification that the certificate in use passes must succeed for its replacement: the chain on both ports, and the host and `clientAuth` on the peer port. A client port whose certificate never chained to its CA file is not affected.
- **Cost:** moving the client port's certificate to a CA that its CA file will not hold needs a restart.
- **Tests:** `TestClientPortAcceptsAnotherAuthorityOnlyOnceItIsTrusted` and a case of `TestReloadKeepsThePreviousFilesIfHandshakesWouldFail`. Both failed without the fix.
