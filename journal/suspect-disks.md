# A suspect disk asks its Raft peers

## Problem

In v0.3.0 a copied data directory started once a quorum of coordinators knew no newer mark. Marks trail the writes by 25 ms or
more, and by any time across a partition. With C stopped, a write on A and B, both killed at once and B put back from a copy, B and C
elected a leader without the write. A log whose last record is damaged has the same problem. A wiped coordinator also
counted as a witness up to 10 s before it had the marks again.

## Options

| Option | Result |
|---|---|
| Acknowledge a write only once witnesses have its mark | Exact, but a round trip and an fsync more for each write |
| The node waits until all Raft peers have answered with their marks | The first plan, and wrong: A stores the entry before B's mark, so after a crash it can vouch for B. One dead node would also block all shards of B. |
| Replace every replica of a suspect disk | Safe, but a cluster that moves to new volumes would lose all its replicas |
| The replica abstains until a leader has sent it everything | Copies of all replicas never elect one. A deposed leader would also do. |
| Each replica gets a term and a log position that bound what it has lost | Chosen |

The bounds come from all other voters, or from a leader that a majority without the replica confirms after the query. The replica
then acts as if it had voted in that term and had that log, so a group of copies elects its longest log. It is all a filter on incoming
messages (`voteGuard`); elections and Raft are unchanged. The suspect replicas are stored in the same write that makes the copy an original.

Format 3 has neither the query nor the record. Until the activation of format 4, pre-votes and heartbeats serve as answers, and
the whole store stays a copy until its last replica has caught up. A wiped witness then still depends on the periodic reports.

The grace period of 10 s at a cold start is deleted. It only narrowed the window of a rollback that cannot be detected.

## Recognizing a copy

- Without a birth time, `rm -r` and `cp` can reuse the marker's inode number. The inode generation differs. Where that is missing too, the
  change time of a second, never renamed file is used. It is the last choice because `chown -R` changes it. Many markers in a random inode order
  would not help, since some programs copy in inode order.
- The marker was renamed at most every 100 ms, so a copy that lacked only the last write could be written over its original unnoticed. It is now renamed
  with every write. A script that repeats an 8 KiB write and fdatasync on ext4, on a busy machine, measured 14 to 19 µs for each rename. The median of the whole step was 159 to 197 µs
  with every rename, and 162 to 237 µs with one in 25, in three alternating runs.

## What remains

- A replica that a copy lacks altogether is suspect if the node creates it as a new member, but not as a founder: a new shard must start with one founder down.
  The shard would have to be founded and written before any later mark of the node reaches a witness.
- With five replicas, a confirmed leader does not know of a lost vote for an unreachable candidate of the next term that is still collecting votes.

## A spare coordinator that looked wiped

One seed of 153,000 left the whole cluster down after a power loss, with one coordinator dead and another just being replaced by a spare. Format 3 has no
suspicion record, so a disk without marks and replicas counts as wiped, and the spare had never stored a mark. It then waited for a coordinator
whose own check waited for it. A node now stores its list of marks when it finishes fetching them, even if the list is empty. The seed then passes with the same faults.
