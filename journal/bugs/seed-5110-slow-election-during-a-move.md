# A fenced span stalls for 20 s while two distant coordinators elect a leader

**Found by** seed 5110 of "lasting link faults" at 7c4fee0, one of 150. **State:** open.

- **How it showed:** the catalog's leader was cut off during a move's fence. The other two coordinators had a round trip of 0.5 s, and needed four terms and 11.7 s to elect a leader.
  It then transferred the leadership, which took 2.6 s, and the move ended after 17.8 s. Writes to the span timed out.
- **Cause:** not established. The election is in the range that [J1](J1-volume-snapshot.md#cost) measured for attested votes.
- **Wrong guess:** the query for the owner's storage witnesses at each commit. The seed fails alike without it.
- **Test:** `kshard-sim replay --seed 5110 --fault "lasting link faults"` at that commit.

Seed 5002 of that fault, just before b179e19, also stalled a moving span for 19 s at such a round trip. The catalog's leader reached the shards only through a relay, and its
transfers of the leadership kept failing. That was not investigated.
