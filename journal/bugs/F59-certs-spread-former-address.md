# F59: `kshard certs` spread a gateway's former address

- **Found by:** a model tester of operations.
- **How it showed:** After one gateway's address changed, all gateways' certificates named the former one.
- **Cause:** Every name that the cluster file lacked was taken for an earlier `--gateway-host`.
- **Fix:** The names are stored in the file `gateway-hosts`. For a directory without it, a certificate that lacks an address of its node contributes only the names that all gateways share.
- **Cost:** None.
- **Test:** `TestFormerAddressIsNoGatewayHost` (cmd/kshard).
