# J2: replicas that are known to disagree keep answering

**Found by** the project's earlier reviews, and reproduced by a model tester. **State:** fixed once a difference is known. Open before that.

- **How it showed:** one replica had a value that was altered under valid checksums, and another had lost its disk. During `no_majority`, 13 of 15 reads were wrong.
- **Cause:** the alarm only stopped moves. A copy of a disputed replica knew nothing of the dispute.
- **Fix:** a disputed replica refuses reads, writes, scans, history and feeds. It keeps replicating, so that repairs and comparisons work. A snapshot
  carries the dispute, which its recipient stores before it installs the copy (format 5). Any member that has seen a difference asks for another
  comparison every 3 s while all voters run. A returning third replica thus ends the outage, and one that missed its verdict gets another.
- **Wrong first:** a disputed feed ended with a last update, which covered an entry whose events were withheld. The simulation found the gap in 2 of 500 seeds.
- **Not changed:** a disputed catalog keeps running. Stopping it would stop every shard, and status too. Shards check their own ownership, so a wrong route gives no wrong answer.
- **Cost:** the shard is unavailable from the alarm until a comparison confirms its replicas. A comparison reads 8 MiB of state a second.
- **Tests:** `TestDisputedReplicasAnswerNothingUntilTheyAgree` in `internal/replica`, and `TestCopyOfADisputedReplicaIsDisputedFromItsStart` in `internal/raftgroup`.

## Open

Until the next comparison, nothing notices a change of metadata, or one that keeps a value's CRC-32C valid. Only reading every key from a majority
would close that, at twice the cost of each read, page and feed. It was not tried. `TestKnownIssueAlteredRecordIsServedUntilAComparison` shows it.
