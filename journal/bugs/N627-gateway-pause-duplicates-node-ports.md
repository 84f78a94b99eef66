# N627: a gateway's pause of 3 s gives two Services the same node port and cluster IP

**Found by** a model tester of the API servers, at d7491697. **State:** fixed.

- **Promise:** AS2 and B1. A pause may cost time, but no right answer.
- **Steps** (`gateway-pause-duplicates-node-ports.py`): with kshard-apiserver and two gateways, 8 clients create NodePort Services while one gateway is stopped for 3 s.
  Repeat that 8 times, and create further Services until the range of 400 ports is full. No Service names a port or an address.
- **Result:** in 3 of 3 runs, 2 or 3 Services existed although their creation got 500. Each shared its node port with a later Service, and 4 of the 7 also their cluster IP.
  In a run of an earlier workload, both duplicates remained after 200 s. kube-apiserver 1.37 waits for the gateway, and had none in 2 of 2 runs.
- **Cause:** `failover` closes the connections after 1 s, which fails a write whose outcome is unknown. Upstream's registry takes each error for a write that did not apply,
  and releases the port and the IPAddress. The write applies all the same. Upstream has this flaw after any lost reply. The failover adds each pause of over 1 s to its triggers.
- **Fix:** only read-only connections are closed. A decorator of gRPC's `round_robin` sends no new call to a silent gateway, or to one with 16 more open calls than another.
  Gets and lists on the other connections are canceled and repeated. A repeated pause therefore costs five handshakes and no write (lead 6 of a design review).
- **Rejected:** a longer timeout after a short pause, which still fails the first writes. Separate connections for writes, which would double the connections of each gateway.
- **Cost:** a write on a gateway that stays frozen waits for its timeout or the keepalive, up to 40 s, instead of 1 s.
- **Test:** `TestPauseMovesReadsAndNewCallsButFailsNoWrite`.
