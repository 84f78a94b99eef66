# N525: a gateway held all lists for a shard without a majority

- **Found by:** a model tester of API servers. It is a remainder of F33.
- **How it showed:** both followers of a shard were killed. In 2 of 4 runs, two gateways that only listed there kept up to 150 lists waiting, instead of 16.
- **Cause:** the former leader refused each scan as busy, and each reply of that node counted as contact with a leader.
- **Fix:** no reply to a scan or a history read counts as contact, since any replica may send one. The gateway then probes the node, and learns that it no longer leads. The script passed 6 of 6 runs.
- **Cost:** while scans are being retried and no point request is answered, a gateway probes the leader about three times a second.
- **Test:** `TestScanRepliesOfAFormerLeaderHideNoOutage` (shardclient). Script: `apiserver-clients/dead-shard-holds-all-lists`.
