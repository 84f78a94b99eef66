# N543: if all links lose jumbo frames, restarts stop the small requests too

**State:** open. It is a regression of the fix of [N511](N511-jumbo-frame-loss-stalls-gateway.md).

- **Found by:** a model tester of the fixes for link faults.
- **How it showed:** with an MTU of 9001, all links between nodes dropped packets above 8500 bytes. The storage nodes restarted 4 s apart. From about the second restart, gets and puts of 100 bytes stopped for the remaining 41 s, against P8. Before the fix of N511, none failed.
- **Cause:** after a failed connection, the next one gets a ping of 9 KiB. That ping blocks it, and its failure requires the next such ping.
- **No fix was built,** because no time remained to test one.
- **Why the fix of N511 stays:** N511 needs only one faulty node. Under this trigger, all large requests failed before that fix too.
- **Test:** `TestKnownIssueRestartsStopSmallRequestsIfAllLinksLoseJumboFrames` (simulation). With a scratch patch that restores the ping of 2 KiB, its put succeeds. Script: `link-fixes/jumbo-frame-loss-stops-small-requests.py`.
