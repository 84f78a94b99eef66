# N751: a gateway of v0.6.0 refuses a renewed reader certificate

**Found by** a model tester of the fix of [D24](D24-previous-gateway-lets-a-reader-write.md). **State:** fixed.

- **How it showed:** run a gateway of v0.6.0 with TLS, and renew its certificates with the new `kshard certs --renew`.
  `kshard backup` and `etcdctl get` with `reader.crt` then fail with `bad certificate`. They work after a renewal by v0.6.0.
  So a reader's backups fail during an upgrade from v0.6.0, or after a return to it, if the new program has issued the certificate.
- **Cause:** a reader certificate now also has the unit `kshard-metrics`, so that v0.5.0 refuses it. `AuthorizeClient` of v0.6.0 refuses that unit too.
- **Fix:** a renewal keeps the units of a reader certificate that v0.6.0 has issued. A directory of v0.5.0 has no reader certificate, and so gets both units.
- **Limit:** no unit tells the two releases apart. v0.6.0 refuses the reader certificate of a new directory, so replace the CA only after the upgrade.
- **Test:** `TestReaderCertificateHasTheUnitsThatEarlierReleasesNeed`.
