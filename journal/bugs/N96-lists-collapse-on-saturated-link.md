# N96: concurrent lists collapsed on a saturated link from the storage nodes

**Found by** a model tester of the fixes for connections. v0.4.0 has it too.

- **How it showed:** over a link of 2 MB/s, 55 to 59 of 60 concurrent lists of 0.9 MB had not ended after 60 s. In series they take 31 s.
- **Cause:** a page timed out after about 1 s while its reply was still queued. The late reply was discarded, and the retry queued behind it.
- **Fix:** the first reply to any attempt ends the scan. Each node has a `pageQueue`: while its pages arrive in order but late, new calls and retries wait in the gateway.
  The reproduction's lists all end, after 33.8 and 40.5 s in two runs.
- **Wrong first:** the queue covered only the calls of the bulk window. The unit test passed, and 55 lists of the reproduction still failed. They have 18 keys, so they count as small.
- **Rejected:** shrinking the bulk window, or keeping the charge of a call that has timed out. A slow or dead node would then hold what the others need.
- **Cost:** a call stays in memory for up to 20 s after its timeout. Some retries still cross the link, which is the difference to 31 s.
- **Test:** `TestConcurrentScansFinishOnASaturatedLink` in `internal/net/shardclient` fails without the fix.
