# N512: a gateway that accepted no peer connections stayed ready, and its lists stalled

- **Found by:** a model tester of the core.
- **How it showed:** behind a firewall that dropped new inbound connections, a resumed watch got no event in 60 s, and each list failed. Point reads worked, and `/readyz` stayed 200.
- **Cause:** a replica dials the bulk connection for its first page. The gateway sees no failure, because its pings use the other connection.
- **Fix:** after a failed bulk dial to a connected peer, bulk messages use the other connection, until a dial succeeds or that connection closes. The script's watch got all events after 7.3 s on a loaded machine.
- **Cost:** meanwhile, pages and copies can delay the small messages to that peer. That was not measured.
- **Test:** `TestBulkMessagesUseTheOtherLinkWhileDialsFail` (transport). Script: `promise-record/inbound-firewall-stalls-gateway.py`.
