# N255: an import failed on a link of 700 kbit/s

**Found by** [a model tester of upgrades and backups](../testers/upgrade-and-backup.md), as a lead. **State:** fixed.

- **How it showed:** `context deadline exceeded` after 2 minutes with 12 MB, on the link to etcd or to the gateway (`import-fails-on-slow-link.py`).
- **Cause:** the limit for an outage also ended calls that were transferring: a page of up to 32 MiB, or eight batches at once.
- **Fix:** after a timeout, a scan of etcd uses pages of 1 MiB. A call to a gateway starts no attempt after 2 minutes, but keeps one that transfers.
  That alone still failed: the kernel accepted megabytes at once, and the link then seemed idle for 10 s. The socket now holds 128 KiB of unsent data at most.
- **Cost:** the slow link to etcd wastes 2 minutes once, and a scan gives up on a dead etcd after 4 minutes. The script took 418 s and 140 s.
- **Test:** `TestEtcdScanShrinksItsPagesAfterATimeout` (tools/transfer) fails without its fix. `TestRetryTimeoutEndsNoTransfer` (base/admin) covers the new call. `TestHandshakeLimitsUnsentBytes` (base/admin) covers the socket's option.
