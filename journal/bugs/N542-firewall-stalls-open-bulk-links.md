# N542: an inbound firewall stalls lists and resumed watches if bulk connections exist

**State:** fixed (D46). It was a remainder of [N512](N512-inbound-firewall-stalls-gateway.md).

- **Found by:** a model tester of the fixes for link faults.
- **How it showed:** a gateway had served lists when a firewall began to drop all packets to its peer port. A resumed watch waited 15 to 30 s, and a list took 15 s or failed after 23 s. `/readyz` stayed 200. That breaks LV1 and LV3. Before the fix of N512, the watch still waited after 60 s.
- **Cause:** only a failed dial starts the bypass. Each replica loses one reply on the silent connection, and the next one with its dial. The gateway notices neither loss, and doubles its timeout.
- **Fix:** the bypass starts with the end of any bulk connection to a connected peer. Each replica thus loses only its first reply.
- **Measured:** with three replicas and an nftables rule, the first list of 3 MB took 5.6 s instead of 30.1, and later ones at most 1.1 s (one run each). Five replicas, which lose five replies, were not measured.
- **Test:** `TestBulkMessagesUseTheOtherLinkAfterAStalledConnection` (transport)
