# N970: a starved node evicts the handshakes that wait for its own CPU

**Found by** a model developer, while profiling [D38](D38-cpu-shortage-closes-connections.md). **State:** fixed.

- **How it showed:** after a zone's return on 162 saturated nodes, the restarted coordinator reset about 90 handshakes a second for 35 s and more.
- **Cause:** it accepted connections faster than it could compute their handshakes. Those filled its 64 slots, the limiter evicted them as stalled, and each peer dialled again.
- **Fix:** the peer port accepts a connection only after the handshakes that already wait for a CPU have had their turn. The others wait in the kernel.
- **Result:** 69 to 94 failed handshakes instead of 1,758 to 4,308. [The other figures](../cpu-shortage.md#a-profile-of-the-return) improved in one pair of three.
- **Limits:** the client port does not bound the CPUs of its handshakes, and is unchanged.
- **Test:** `TestNodeAcceptsNoConnectionWhileHandshakesWaitForACPU`.
