# N524 (D12): the created response of a resumed watch is below an acknowledged write

**Found by** a model tester of API servers. **State:** fixed.

- **How it showed:** a client put a key and then created a watch with a start revision. The created header had a lower revision than the put, 100 of 100 times, against P6. The events were right.
- **Cause:** `Stream.Create` answered with the newest revision that the gateway had from the sequencer, and read the sequencer only afterward.
- **Fix:** every create waits for that read. Whether a watch needs a replay still depends on the revision that was known when the request arrived.
- **No cheaper fix exists:** a write through another gateway can be acknowledged just before the request arrives. A higher header would break P6 for the next write.
- **Cost:** clientv3 creates the watches of a stream one at a time, so each takes one more round trip to the coordinators. Creates that are queued share a read.
  Without a majority of the coordinators a resumed watch is not created. It got no event then before either.
- **Tests:** `TestCreatedHeaderOfAResumedWatchFollowsAnAcknowledgedWrite`, `TestWatchAfterAListIsNoReplayOfTheWritesDuringItsCreation`.

Alternating runs on real processes, on three CPUs of a busy machine:

| | Before | After |
|---|---|---|
| Headers below a put through another gateway, in each of three runs | 100 of 100 | 0 of 100 |
| 5,000 resumed watches on one clientv3 stream | 1.3, 1.0 and 1.3 s | 1.6, 1.9 and 2.2 s |
| The same beside 64 writers | 2.7, 2.6 and 2.4 s | 2.4, 4.7 and 4.9 s |
| The last of 3,000 watches in `measure_load.py storm`, with 30,000 objects | 2.3 and 1.8 s | 2.0 and 3.6 s |

The host withheld CPU time during the storms, so their difference is uncertain. No storm of full size was run.
