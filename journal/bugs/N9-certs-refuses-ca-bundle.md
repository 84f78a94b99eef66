# N9: `certs` failed on the CA bundle that the docs prescribe

- **Found by:** a model tester of the operator's tools.
- **How it showed:** "private key does not match public key".
- **Cause:** Only the first certificate was tried.
- **Fix:** The key selects its certificate.
- **Cost:** None.
- **Test:** `TestAuthorityOpensFromABundle` (pki).
