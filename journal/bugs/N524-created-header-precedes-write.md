# N524: the created response of a resumed watch is below an acknowledged write

**State:** open.

- **Found by:** a model tester of API servers.
- **How it showed:** a client put a key and then created a watch with a start revision. The created header had a lower revision than the put, 100 of 100 times, against P6. The events are right, and neither kube-apiserver nor clientv3's resumption uses that header.
- **Cause:** `Stream.Create` answers with the newest revision that the gateway has from the sequencer.
- **Tried:** a fresh revision for every create. The response then waits for the coordinators, against WA1 ("acknowledged at once"), and `TestDeadShardStallsOnlyItsWatches` and `TestWatchExpiresForACompactionThatTheViewLacks` fail for that reason.
  Five further tests failed, which were not diagnosed. The change was dropped.
- **Not built:** raising the header with the gateway's own write replies. It would miss the writes through other gateways.
- **Test:** `TestKnownIssueCreatedHeaderOfAResumedWatchPrecedesAWrite` (watch). Script: `apiserver-clients/created-header-precedes-write`.
