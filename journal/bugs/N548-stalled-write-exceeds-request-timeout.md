# N548: a write to a leader that could not commit ended after 23.6 s

- **Found by:** a model tester of the link fixes.
- **How it showed:** with both followers' disks stalled, a put exceeded the documented 20 s.
- **Cause:** the timeout of the last call could extend past the operation's deadline.
- **Fix:** that timeout ends at the deadline. The script's put ends after 20.0 s. No cost is known.
- **Test:** `TestUnansweredWriteEndsAtTheRequestTimeout` (shardclient). Script: `stalled-write-exceeds-request-timeout.py`.
