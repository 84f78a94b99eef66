# A suspended topic was never woken

**Found by** a model tester of watches.

**Symptom.** On a healthy cluster with a gateway of 256 MiB, 22 of 1,416 watches that resumed together stayed open and silent. A progress request revived them.

**Cause.** A suspended topic that had caught up ended its suspension only if it held no excess events. Another topic's reply could take the free
memory between its `limitSize` and its turn. It then had no feed, read, queue entry or timer. The simulation's clients send progress requests all the time, which hid it.

**Fix.** The turn calls `limitSize` itself. An excess that remains is unsent, and sending it marks the topic as changed.

For the whole kind, `Hub.CheckWakeups` states what wakes each topic and each watcher. The simulation checks it on every gateway, and so does every test of the model.

**What failed.** The first test passed on the old code. The race needs an acknowledgement and a reply in one batch of the loop.

**Cost.** None measured.

**Test.** `TestWatchesThatResumeTogetherDeliverLaterEvents`.
