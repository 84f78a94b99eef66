# N733: ten slow readers of initial events block all new watches of their type

**Found by** a model tester of the API tier's fixes, at 53612f21. **State:** fixed. A fix of E24 introduced it.

- **Promise:** AS2, P8, and one client must not delay others.
- **Steps** (`slow-readers-block-new-watches.py`): 12 clients of one user read the initial events of 1,000 ConfigMaps of 20 KB at 100 KB/s each. Another user then starts a watch with
  initial events in a namespace with 5 empty ConfigMaps.
- **Result:** status 200 and no event in 90 s, in 2 of 2 runs, although the server is idle. With 5 slow readers, and with kube-apiserver 1.37, the events arrive within 0.1 s.
- **Cause:** `sendPages` reserves 4.5 MiB for any snapshot of more than 4 keys, and keeps it until the last page. A flow has room for 10. A client that reads is never aborted, and a
  snapshot, unlike a replay, never passes its reservation to a waiter. The wait therefore lasts as long as a slow snapshot, here about 200 s.
- **Fix:** While others wait, a client that has blocked one response for 1 s gives up its reservation, and so does a page that the store has not answered for 5 s.
  A snapshot joins the queue only after all shards of its range have answered a count. The new watch then took 2.4 s.
- **Tests:** `TestSlowReadersYieldTheirTurns`, `TestSnapshotsWhoseShardFailsYieldTheirTurns`.
