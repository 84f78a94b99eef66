# N134: a failover over slow links exceeds the stall limit

**Found by** a model tester of the promise record. **State:** fixed.

- **How it showed:** at a round trip of 1 s, writes stalled for up to 34 s after the leader was killed. The limit is 30 s.
- **Cause:** first campaigns were 30 ms apart, so distant voters split their votes. A term's timeout then allowed for one round trip, but attested votes take three.
- **Fix:** first campaigns are also one round trip apart. A term lasts at least four round trips, plus one for each preceding voter.
  Four failovers of the reproduction took 13.0 to 13.3 s, and 17.7 to 29.0 s just before the fix.
- **Cost:** if the first candidate cannot win, the next starts one round trip later. The round trip is that to the nearest voter, so near voters with distant witnesses still depend on the backoff.
- **Test:** `TestDistantVotersElectALeaderWithinTenRoundTrips` (simulation). The election takes 8 s, and 23 to 29 s without the fix.
