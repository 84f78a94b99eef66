# N543: if all links lose jumbo frames, restarts stop the small requests too

**State:** partly fixed (D59). It was a regression of the fix of [N511](N511-jumbo-frame-loss-stalls-gateway.md).

- **Found by:** a model tester of the fixes for link faults.
- **How it showed:** with an MTU of 9001, all links between nodes dropped packets above 8500 bytes. The storage nodes restarted 4 s apart. From about the second restart, gets and puts of 100 bytes stopped for the remaining 41 s, against P8. Before the fix of N511, none failed.
- **Cause:** after a failed connection, the next one gets a ping of 9 KiB. That ping blocks it, and its failure requires the next such ping.
- **Fix:** the transport reports the cause of a disconnect. Only an established connection that stalls or is reset requires the large ping. A refused dial
  cancels that requirement, because the end of the process explains the loss.
- **What remains:** a large message on such a network still blocks its link, as N511 demands. So does a process that resets a connection and listens again before the next dial, or at another address (`TestKnownIssueInstantRestartsStopSmallRequestsIfAllLinksLoseJumboFrames`).
- **Tests:** `TestSmallRequestsSurviveRestartsIfAllLinksLoseJumboFrames` (simulation), `TestRestartOfAPeerRequiresNoLargePing` (transport)
