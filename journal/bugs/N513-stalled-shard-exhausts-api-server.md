# N513: a leader that could not commit took all of kube-apiserver's seats

- **Found by:** a model tester of the core. It is a remainder of F33.
- **How it showed:** the disks of both followers of the Events shard stalled. Then 21 and 36 of 125 requests for a healthy shard took over 10 s or failed.
- **Cause:** the leader stayed and answered the gateway's probes, so the shard never counted as down, and each write waited for 20 s.
- **Fix:** the outage also includes the time in which other shards commit the gateway's writes while this leader answers none. The script then had no failed request.
- **Rejected:** counting any time without an answered write. An outage of the sequencer would then cause refusals that help no request.
- **Cost:** as in F33, for this fault too. A gateway whose writes to other shards are rare starts its refusals later, and one without any never does.
- **Since format version 7,** the leader [reports the stall](../reported-stalls.md) instead.
- **Test:** `TestFewOperationsWaitForALeaderThatCannotCommitInFormat6` (shardclient). Script: `promise-record/stalled-shard-exhausts-api-server.py`.
