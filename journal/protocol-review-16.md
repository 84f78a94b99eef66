# Review of the cap on the lengthened tick

A model that wrote none of the code read 261c917f, and the encodings that changed between 495467d5 and b009b457.
The commits of that range were not kept: 8e25be86 has the tree of b009b457, and the journal's other hashes from that range name its steps.

| Subject | Verdict |
|---|---|
| Safety | The cap only lowers the time for which a node collects requests. No answer depends on it. |
| Bounds | It lies below the former maxima, so a heartbeat waits no longer than before. A count of zero clients turns the lengthening off, which is the behaviour of v0.6.0. |
| A falling count of clients | The interval stays above the new cap until the next run of late allocations, or decays within 2 s. Harmless. |
| Intervals above the window of 50 ms | Members then miss some clients in each window, so 80 gateways settle a little below 64 ms. Not measured. |
| Encodings | **Two fields changed the released format 6:** [N600](bugs/N600-new-fields-in-a-released-format.md). |

## Fixes after v0.6.0

The same model read these, and wrote none of them.

| Change | Verdict |
|---|---|
| The revert of a standby (ef6cc770, e848b8f2) | No fault. No move runs during an ingest, so the fence reaches every owner. No release discards history above the catalog's `Stored`. The shards refuse a new load once clients have written. |
| The skip across a gap (c8abc2e0) | No fault. It starts only where `Stored` equals `Limit`, so no other command has an open batch. Its invented revisions of tombstones are never served, because a promotion keeps no history. |
| Defragment keeps the compaction revision (38857e3c, 3fdb5f64) | No wrong answer. A concurrent Compact can make it select a revision that has a write, but a read checks that again, and then fails as compacted. |
| A winner with a backlog transfers its leadership (fe9d8026) | It uses Raft's own transfer, so only timing changes. In format 6, replicas that all have a backlog pass the leadership on every four ticks until one has caught up. |
| A gateway returns within 5 s (5dd47813) | Only timing. A gateway whose fault recurs at longer intervals now sheds its clients at each recurrence. |
| The reset of an ingest lowers the compaction revision (c8fe37e8) | No fault by reading. In 10 restores, imports and aborts with a node down or paused, a model tester got no empty answer for a former revision. |
| The retirement of v0.5.0's storage witnesses (1c90f44c), the rule for voters (c95b4232), replaced witnesses (0d4ecbc9), expiring admin calls (a703c062) | No fault by reading. [A model tester](testers/witnesses-voters-and-placement.md) reviewed them too, and found N751 to N753. |
| Clients of a returned gateway (7c627565), a cold leader's disk (905788ee) | They change only status and the choice of a leader. |
