# A node keeps calling a former catalog leader that answers only pings

**Found by** seed 354975 of `kshard-sim` at 10cbbfa. **State:** fixed.

- **How it showed:** "no restore or import has finished" after 3 minutes. The catalog's leader received no Raft or catalog messages, but all others.
  It had a successor within 3 s, yet a gateway with working links to that successor failed each command as "the catalog is unavailable".
- **Cause:** `callLeader` kept its hint after a timeout unless the path was silent, since a leader may still be working on the request.
  Only that node's own refusal could correct the hint. The gateway's long polls had named the successor all along.
- **Fix:** a timeout also drops the hint if the last poll has named another leader, of no earlier term than `callLeader` knows.
- **Cost:** none was measured. Calls that get an answer are unchanged, and so are the messages.
- **Wrong guess:** the seed's `MinWindow` of 4. Calls to the catalog do not use that window.
- **Elsewhere, by reading:** the shard client counts only a shard's own replies as contact with its leader.
- **Test:** `TestCallsLeaveAFormerLeaderThatAnswersOnlyPings` in `internal/coordinator/catalog` fails without the fix. The seed passes.
