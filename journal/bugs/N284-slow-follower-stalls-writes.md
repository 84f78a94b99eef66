# N284: one slow follower stops all writes of a shard with a healthy majority

**Found by** a model tester of the membership fixes. **State:** fixed, except that such a follower repeats its snapshot (D32). It was a regression of the fix of J23.

- **How it showed:** with a follower behind a link of 2 to 2.5 Mbit/s, and 6.4 MB/s of updates, a put of one byte failed for 18 to 47 s.
- **Cause:** the leader delayed writes for as long as the follower of a repeated snapshot made any progress. The log for that follower shrinks by whole segments, and each took that long.
- **Fix:** if no ordinary write has been admissible for 5 s, the leader drops that log, and the follower gets another snapshot.
  The longest stalls of `slow-follower-stalls-writes.py` are now 5.9, 6.1 and 5.2 s at 2, 2.5 and 8 Mbit/s (one run of 300 s each), and 5.3 s at 5 Mbit/s (240 s).
- **Cost:** such a follower repeats its snapshot until the write rate falls. `TestKnownIssueSnapshotOfASlowFollowerRepeats` is the expected failure. Each repetition can delay the writes again.
- **Test:** `TestSlowFollowerStopsWritesOnlyBriefly` in `internal/raftgroup`, which fails without the fix.
