# N542: an inbound firewall stalls lists and resumed watches if bulk connections exist

**State:** open. It is a remainder of [N512](N512-inbound-firewall-stalls-gateway.md).

- **Found by:** a model tester of the fixes for link faults.
- **How it showed:** a gateway had served lists when a firewall began to drop all packets to its peer port. A resumed watch waited 15 to 30 s, and a list took 15 s or failed after 23 s. `/readyz` stayed 200. That breaks LV1 and LV3. Before the fix of N512, the watch still waited after 60 s.
- **Cause:** only a failed dial starts the bypass. Each replica loses one reply on the silent connection, and the next one with its dial. The gateway notices neither loss, and doubles its timeout.
- **No fix was built,** because no time remained to test one. Starting the bypass when a silent bulk connection closes would save the second reply, but not the first.
- **Test:** `TestKnownIssueBulkMessageIsLostAfterAFirewallSilencesItsConnection` (transport) shows the second loss, not the client's delay. With a scratch patch that starts the bypass at that point, its message arrives. Script: `link-fixes/firewall-stalls-open-bulk-links.py`.
