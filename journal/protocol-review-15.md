# Review of late headers, the paced catch-up and the stretched tick

A model that wrote none of the code read the changes from 495467d5 to a60fa947. It found no wrong answer, lost write or incompatible message, and three faults of liveness.

## Findings

| | Finding | Evidence | Fix |
|---|---|---|---|
| 1 | A suspended follower applied no membership change (a820cfbe). Raft ignores a transfer to it, and the leader refuses writes until that times out. A drain of a cold leader would repeat this until the leader is warm. | The transfer never succeeded. | 6280bd89, with `TestSuspendedFollowerAcceptsATransferAfterAMembershipChange` |
| 2 | A fetched snapshot waits for the committed entries, which a suspended follower does not apply (e2caa426). It would first load the cache of its obsolete database, while the leader retains its log. | The snapshot was never installed. | aadee6e6, with `TestSuspendedFollowerInstallsASnapshot` |
| 3 | Each acknowledgement took time quadratic in the withheld ones (256e77fd). | With silent witnesses and a member down, 1,000 entries took 17 s of CPU time instead of 0.4. | c0c6f994; its author had found it too |
| 4 | The stretched tick takes jitter and write-backs for a queue, and four open reads of bounds limit a distant gateway (30923bdc). | See below. | Open |

Finding 4 was simulated with three members in three zones and eight clients, for 10 s and one seed. Cells are the p99 in ms, without and with both mechanisms. At a round trip of 2 ms nothing changes.

| Round trip, ms | Reads | Reads, with up to 50% jitter each way | Writes, with a member down |
|---|---|---|---|
| 5 | 9, 9 | 13, 13 | 17, 22 |
| 10 | 14, 14 | 22, 24 | 32, 42 |
| 20 | 24, 30 | 39, 61 | 62, 71 |
| 40 | 44, 67 | 75, 118 | 121, 121 |

## Subjects without a finding

| Subject | Argument |
|---|---|
| Late header (8f511050) | Only a pinned page has one, and its status follows the same check of compaction. A failure pads the message. The test now covers a response in parts, and 100 seeds had 55 such pages. No proxy was run. |
| The commit gate (256e77fd, c0c6f994, 0e01ec83) | The condition of a release is unchanged; only requests and passes are fewer. The lowest withheld LSN of a member is never skipped, so a timer or a waiter always causes the next pass. |
| Paced sends | The credit is twice the committed bytes, and has no limit after a tick without a commit. Without a leader, no apply is paced. |
| New fields of `raftMessage` and `followerReads` | They need format 6. No mixed cluster was run. |
| Repeated query of a witness (5dec96ac) | A later answer is as valid as a first one whose predecessor was lost. |
| Founders (afa707cf), parallel opens, feeds leaving a follower, a68de49d | They change only which node is asked, or when. |
| Recycled encodings and buffers | An encoding is copied under its mutex, and rebuilt after an early recycling. A closed file drops its buffer. |

## Changed tests

| Change | Verdict |
|---|---|
| An overtaken put (a8f95ec9, 34183989) | Justified. It needs a reduced window, and a later successful put of the same key through the same gateway. The clients no longer yield to the check. |
| Lost founders (a8f95ec9) | Justified: a majority of lost disks is outside the fault model. |
| Joining coordinators (d9dd48e7) | Justified, since status forbids those stops. 60 seeds checked 182 recoveries both with and without the new condition. |
| A slow core waits for backlogs (a60fa947) | Accepted on reading. It is narrower, but only with limits below those of production. |
| A fill without feeds (1958eea2) | It hid a cost, but no move that repeats. With feeds, an ordered fill makes three more moves, and copies 7.5 and 15.1% of the data on 6 and 12 nodes instead of 4.5 and 12.3. The old limit was 15%. On disks that fill, the fullest node has 1.14 times the mean instead of 1.05; the limit was 1.1. 3872d9ac adds a fill with feeds, at 16%. |
| Changing hot namespaces without feeds (1958eea2) | With feeds there are two moves instead of none. The new test beside it bounds them, and [balancer-traffic.md](balancer-traffic.md) records the cost. |
| Lighter feeds of the reference load (1958eea2) | Harmless: the former ones cause no move either. |
| The later idle window and the limit on probes in `TestNoCostGrowsFasterThanTheCluster` | Accepted on reading. The limit is new in this range, and that on attestations is stricter. |
| `clustersize` (a01b357b) | Weaker: no client of a restart by zone uses a gateway that stops. The loss of a zone still does. |
| The bulk window; the tick's doubled interval | Stricter; the intended behavior |
