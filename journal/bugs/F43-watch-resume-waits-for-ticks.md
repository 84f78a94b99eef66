# A busy gateway resumed one watch a tick

**Found by** a model tester of the Kubernetes clients.

**Symptom.** After a gateway restart, 4,500 watches of one API server stalled for 17.5 s.

**Cause.** clientv3 sends the next create of a stream only after the previous response. A busy gateway read its sockets once in 4 ms, and ran its loop only at the next poll.

**Fix.** A create makes its worker read at once until the second tick after it, and wakes the loop. The reproduction now takes 5.8 s, and its control 7.6 s, on a busy machine.

**Cost.** A worker is unpaced for up to two ticks after each create. The CPU cost was not measured.

**Test.** `TestSuccessiveCreatesWaitForNoTick` covers the worker. Only the reproduction covers the loop's wake-up.
