# N663: TTLs of past states were too long after a catch-up

**Found by** a model's review of the code. **State:** fixed, except after a restart or a change of the leader.

- **How it showed:** a shard reports deadlines by its own clock, which stands still without writes or keys with a TTL, and a move raises an overdue one. A version that was read later got that time added. This was shown against a fake shard only.
- **Cause:** the backup trusted the reported deadline.
- **Fix:** a deadline is limited to the first time mark after its write, plus the TTL in its lease ID. In a snapshot, the remaining TTL is limited to that TTL.
  A replica without a live key with a TTL adds the time since its clock has last advanced to the time in its replies. Before that, `backup --revision` was too long by the shard's idle time.
- **Still open:** a restart of that replica, or the entries of a new leader, lose the idle time before them. `backup --revision` is then too long by that time, up to the key's age.
- **Rejected:** a new leader that continues at its estimate. It may lack an entry of a leader with a lower clock, and would expire that entry's key early.
  Dating each write by the catalog's samples: they end at the compaction revision, so they cover no Event that has expired, with a TTL of an hour and 30 minutes of history.
- **Cost:** none measured.
- **Tests:** `TestTTLDoesNotGrowWithTheStoppedClockOfAShard` (continuous), `TestIdleShardReportsTheDeadlinesOfPastVersions` (replica). `TestKnownIssueRestartOfAnIdleShardDelaysPastDeadlines` (replica) is expected to fail.
