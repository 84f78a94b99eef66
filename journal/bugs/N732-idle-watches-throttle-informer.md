# N732: idle watches of a large object put other informers into their maximum backoff

**Found by** a model tester of the API tier's fixes, at 53612f21. **State:** fixed. A fix of E24 introduced it.

- **Promise:** AS2, and one client must not delay others.
- **Steps** (`idle-watches-throttle-informer.py`): start 400 client-go informers of one ConfigMap of 40 KB, 30 ms apart, as kubelets do. Start one informer of another namespace, and update
  its ConfigMap of 50 KB once a second for 100 s.
- **Result:** the delay of its events grows with each reconnection, to 34 s and 45 s in 2 of 2 runs. With 100 idle informers, and with kube-apiserver 1.37, it is at most 0.1 s.
- **Cause:** the idle watches fill the flow `encoders` (48 MiB, at 4 times the object's size each) until they end. `reserveEncoderMemory` then ends each watch with 429 after a snapshot or
  replay that has an object above 32 KiB. The informer backs off, its feed ends or its history expires meanwhile, and so the resumed watch replays a large object again and gets the next 429.
  client-go's backoff rises to 30 to 60 s. By the same arithmetic, 12 idle watches of an object of 1 MiB fill the flow.
- **Fix:** Such a watch ends with a bookmark and no error, so client-go resumes at once. The slowest update then took 0.04 s.
- **Test:** `TestPrivateReadsStayWithinTheBudget`.
