# With round trips of 1.2 s between all nodes, shards kept losing their leader

**Found by** the reproduction of J27's watch lag, with `STORAGE_SITES=3 CONTROL=1`. In v0.4.0, a third of its puts failed too.

- **How it showed:** leaders stepped down 7 to 14 s after each election, and 16 to 98% of the puts failed.
- **Cause:** while a TCP connection's congestion window is full, its messages arrive once per round trip. That exceeds a leader's quorum check of 1 s and a follower's timeout of 450 ms.
  The bursts were inferred from the logs, not captured. The simulation delays each message by itself, so it had none.
- **Fix:** if all other voters are over 350 ms away, the quorum check takes 3 s and the follower's timeout includes the round trip. No leader then stepped down in two runs, and 0 of 8,710 puts failed.
- **A second cause:** three of four dials time out after 1 s, and a failed dial of the bulk connection counts as a disconnect of the peer. Such a dial now always gets 2.5 s. That alone did not keep the leaders.
- **Cost:** such a group notices a dead leader one round trip later. The election when the links first become slow still took 15 to 29 s, within the bound of 34 s.
- **Tests:** `TestDistantVotersKeepTheirLeaderWhileMessagesArriveInBursts` and `TestBulkDialToAConnectedPeerAlwaysAllowsForALongRoundTrip` fail without their fixes.
