# N511: a gateway that lost jumbo frames stayed ready, and its lists stalled

- **Found by:** a model tester of the core.
- **How it showed:** with an MTU of 9001 and links that dropped packets above 8500 bytes, a resumed watch got no event in 60 s, and each list failed. `/readyz` stayed 200. The same loss between two leaders blocked a move.
- **Cause:** only the bulk connection stalled. The ping after its failure had 2 KiB, which fits a packet that such a link passes.
- **Fix:** the ping has 9 KiB. A bulk connection that has been silent for 2 s also sends 9 KiB of empty frames on the other connection.
- **Failed:** the larger ping alone. The gateway withdrew after 10.3 to 10.4 s in four runs, because each bulk connection first had to time out. With both parts it takes 5.9 to 6.3 s (three runs).
- **Wrong first:** the empty frames awaited an acknowledgement, which no peer sends, so an idle connection closed 4 s later. A model reviewer found that; `TestLargePacketAwaitsNoAcknowledgement` shows it.
- **Cost:** by calculation, a node that has lost many connections sends up to 360 KiB/s of pings instead of 80 KiB/s, surveys aside. A bulk link with a round trip above 0.4 s can cause 9 KiB of padding every 2 s.
  Packets above 9 KiB are not covered.
- **Tests:** `TestGatewayThatLosesJumboFramesStaysWithdrawn` (simulation) and `TestStalledBulkLinkCausesALargePacketOnTheOtherLink` (transport).
  Scripts: `promise-record/jumbo-frame-loss-stalls-gateway.py` and `jumbo-frame-loss-blocks-move.py`.
