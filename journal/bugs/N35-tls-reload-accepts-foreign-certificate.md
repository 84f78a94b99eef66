# N35: a TLS reload installs the peer certificate of another node or CA

**Found by** a model tester of the fixes to storage and gateways. **State:** fixed.

- **How it showed:** the node logged a successful reload, and a restarted peer could not connect.
- **Cause:** the fix of F53 checked neither the names nor the chain.
- **Fix:** a reload verifies the peer certificate against the peer CA bundle and the host of the node's peer address.
- **Cost:** none.
- **Test:** `TestReloadKeepsThePreviousFilesIfHandshakesWouldFail` in `internal/server/pki`.
