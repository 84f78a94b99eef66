# N791: no slow handshake finishes while all slots are in use

**Found by** a model developer, while reproducing [D38](D38-cpu-shortage-closes-connections.md). **State:** fixed.

- **How it showed:** 162 nodes on two CPUs [took 105 s to form a cluster](../cpu-shortage.md#a-zones-return), once the CPU time of handshakes was bounded.
- **Cause:** with all slots in use, evictions lowered the timeout of a handshake to 50 ms. No starved node met that, and each evicted peer dialled again.
- **Fix:** an eighth of the slots have 5 s, and the others 1.5 times the recent duration of a handshake. Its first form caused [N871](N871-slow-handshake-keeps-stalled-ones.md).
- **Test:** `TestHandshakesThatAreSlowerThanTheEvictionTimeoutFinish`.
