# leads: smaller faults of recovery and `kshard certs`

- **Found by:** model testers of backup, clients and operations, by reading.
- **How it showed:** Only in the tests below. (1) The log of a replaced replica with a damaged database was deleted. (2) A `--min-revision` near 2^52 was accepted, although no later backup could be restored. (3) `certs` failed on a `ca.crt` that had the old CA first, and (4) issued certificates from an expired CA.
- **Cause:** (1) Only the database became the fork. (2) to (4) were missing checks.
- **Fix:** (1) The readable entries are saved in the fork as `log-entries`. (2) The limit is 2^51. (3) The key selects its certificate. (4) The command refuses.
- **Notes:** No command reads `log-entries`, or exports the intact keys of a damaged fork. The lead that `recover shard 2,3` recovers one shard is wrong: the argument is refused.
- **Cost:** None.
- **Test:** `TestDamagedReplicaOfAReplacedShardKeepsItsLog`, `TestMinRevisionRaisesTheBaseWithinItsLimit`, `TestAuthorityOpensFromABundle`, `TestExpiredAuthorityIsRefused`.
