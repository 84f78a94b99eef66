# D65: status allows no stop while a follower's round trip exceeds 1.5 s

**Found by** a model tester; it is what [N208](N208-distant-follower-is-never-safe.md) left. **State:** open. Status now names the round trip and the way out.

- **Cause:** the probe of a group waits for its followers, and the controller's loop for all groups waits for the probes. The limit keeps one distant node from delaying every repair and move.
- **Not built:** a higher limit only moves the threshold, since a status call has 8 s. A probe that remembers the leader's index across calls would have none.
  After such a stop, each write of that shard would take at least that round trip.
- **Tests:** `TestStatusNamesTheRoundTripOfAFollowerThatItCannotProbe`. `TestKnownIssueStatusTakesAVeryDistantFollowerForALaggingOne` is the expected failure.
