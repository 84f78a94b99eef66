# N8: `certs --renew` silently created a new CA

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Exit status 0 in a directory without a CA.
- **Cause:** Every run created a missing CA.
- **Fix:** `--renew` refuses.
- **Cost:** None.
- **Test:** `TestRenewalCreatesNoAuthority` (cmd/kshard).
