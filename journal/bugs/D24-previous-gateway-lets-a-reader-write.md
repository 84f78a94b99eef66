# D24: a gateway of v0.5.0 lets a reader certificate write

**Found by** a model, by reading the code. **State:** fixed for certificates that this release issues.

- **Cause:** v0.5.0 accepts every unit but `kshard-metrics` for the etcd API.
- **Fix:** a reader certificate has both units. v0.5.0 refuses it, and this release treats it as a reader.
- **Cost:** a gateway of v0.6.0 refuses it too, since its check equals that of v0.5.0. This release still accepts the reader certificates of v0.6.0.
- **Limit:** nothing can make v0.5.0 refuse a certificate that v0.6.0 has issued, and [a renewal keeps its unit](N751-renewed-reader-refused-by-v060.md). Delete it, and `kshard certs` issues a new one.
- **Test:** `TestReaderCertificateHasTheUnitsThatEarlierReleasesNeed`. `TestKnownIssueRenewedReaderOfV060CanWriteOnV050` is the expected failure.
