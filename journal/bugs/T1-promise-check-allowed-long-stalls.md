# T1: the promise check allowed a stall of 45 s

**Found by** a review of the tests that had been relaxed. **State:** restored. One case is an expected failure.

- **How it showed:** the check passed while a watch lagged by 40 s (J16). The docs promise 10 s.
- **Now:** the limit is 10 s, plus the documented round trips of a slow link. It also applies while a leader is lost, and after every fault.
  A dead shard stays down for 11 s, beside lists, writes and resumed watches of the others. Nodes run with a memory limit of 1 GiB, and the peak resident memory of
  each current process is checked between the faults.
- **Open:** a client of all gateways stalls while one of them is paused. The kernel keeps that process's connections open, and clientv3 keeps using them until its
  keepalive fails. A process that does not run cannot close them. `probeThroughPausedGateway` in `TestPromisesHoldUnderAccidents` waits until the client uses that gateway, requires the stall as an expected failure, and
  still demands service from the other gateways.
- **Cost:** about 12 s for the paused gateway, and 8 s for the dead shard.
