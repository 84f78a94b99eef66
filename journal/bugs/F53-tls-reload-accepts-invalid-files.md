# F53: a TLS reload installs invalid files

**Found by** a model tester of clients. **State:** fixed.

- **How it showed:** after a truncated CA bundle, an expired certificate or a client's certificate was copied in, the node logged a reload and failed all handshakes.
- **Cause:** a reload checked only the key pair and that one CA parsed. The standard library skips damaged PEM blocks.
- **Fix:** the start and each reload share one validation: every PEM block parses, the certificate allows serving, and a peer certificate has the node
  unit. A reload also checks the validity period, and tries again each second, so a certificate that is not valid yet takes effect later.
- **Not done:** a start accepts an expired certificate. It has no other, and a storage node works without the one for its metrics.
- **Cost:** a node no longer starts with a damaged block in its CA file.
- **Test:** `TestReloadKeepsThePreviousFilesIfHandshakesWouldFail` in `internal/server/pki`.
