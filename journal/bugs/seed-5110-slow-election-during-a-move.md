# A fenced span stalled for 20 s while two distant coordinators elected a leader

**Found by** seed 5110 of "lasting link faults" at 7c4fee0, one of 150. **State:** fixed.

- **How it showed:** the catalog's leader was cut off during a move's fence. The other two coordinators had a round trip of 0.5 s. The move ended after 19 s, and writes to the span timed out.
- **First cause:** the two split their votes, and waited 2.8 s for the timeout, although the third voter was silent and neither could win.
- **Second cause:** the destination's leadership was transferred, and the successor's vote request waited for its attestation by the distant coordinators. The other voters allowed only
  for round trips among themselves, so the former leader campaigned first and won. At a round trip of 0.6 s, four of four transfers failed.
- **Fix:** the candidate with the lower ID repeats such a split vote at once. A term gets four round trips to the coordinators, up to 2.4 s, if those are longer than the voters' own.
- **Result:** the seed's move ends after 11.4 s. In the test, an election with a split vote takes 4.7 s instead of 7.5 at a round trip of 0.5 s, and 9.0 s instead of 14.5 at 1 s.
  Seeds 5000 to 5199 of the fault pass. All of this is simulated.
- **Cost:** if a candidate fails, a voter with slow or cut links to the coordinators waits up to 2.4 s before its own campaign.
- **Wrong guess:** the query for the owner's storage witnesses at each commit. The seed failed alike without it.
- **Tests:** `TestSplitVoteOfTheLastTwoVotersIsRepeatedAtOnce` and `TestTransferTakesOneTermWithDistantCoordinators` fail without the fix.

Seed 5002 of that fault, just before b179e19, also stalled a moving span for 19 s, while transfers of the catalog's leadership kept failing. That resembles the second cause.
It is not confirmed, because the seed had already stopped failing before this fix.
