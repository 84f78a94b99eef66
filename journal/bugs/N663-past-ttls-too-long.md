# N663: TTLs of past states were too long after a catch-up

**Found by** a model's review of the code. **State:** fixed for continuous backups; open for `backup --revision`.

- **How it showed:** a shard reports deadlines by its own clock, which stands still without writes or keys with a TTL, and a move raises an overdue one. A version that was read later got that time added. This was shown against a fake shard only.
- **Cause:** the backup trusted the reported deadline.
- **Fix:** a deadline is limited to the first time mark after its write, plus the TTL in its lease ID. In a snapshot, the remaining TTL is limited to that TTL, so `backup --revision` can still be too long by up to the key's age.
- **Cost:** none measured.
- **Tests:** `TestTTLDoesNotGrowWithTheStoppedClockOfAShard`.
