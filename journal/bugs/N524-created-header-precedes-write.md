# N524 (D12): the created response of a resumed watch is below an acknowledged write

**Found by** a model tester of API servers. **State:** open. Its fix was reverted.

- **How it showed:** a client put a key and then created a watch with a start revision. The created header had a lower revision than the put, 100 of 100 times, against P6. The events were right.
- **Cause:** `Stream.Create` answers with the newest revision that the gateway has from the sequencer, and reads the sequencer only afterward.
- **Tried:** in 940b054d, every create waited for that read.
- **No cheaper fix exists:** a write through another gateway can be acknowledged just before the request arrives. A higher header would break P6 for the next write.
- **Why it was reverted:** clientv3 creates the watches of a stream one at a time, so each took a round trip to the coordinators. That [stalled watches for 19 to 37 s](N1000-resumed-watches-wait-in-series.md)
  after a gateway's death. Kubernetes does not read this header, and etcd's can be as old.
- **Test:** `TestKnownIssueCreatedHeaderOfAResumedWatchPrecedesAWrite` is the expected failure.

Alternating runs of that fix on real processes, on three CPUs of a busy machine. The loopback's short round trip hid its cost:

| | Before | After |
|---|---|---|
| Headers below a put through another gateway, in each of three runs | 100 of 100 | 0 of 100 |
| 5,000 resumed watches on one clientv3 stream | 1.3, 1.0 and 1.3 s | 1.6, 1.9 and 2.2 s |
| The same beside 64 writers | 2.7, 2.6 and 2.4 s | 2.4, 4.7 and 4.9 s |
| The last of 3,000 watches in `measure_load.py storm`, with 30,000 objects | 2.3 and 1.8 s | 2.0 and 3.6 s |

The host withheld CPU time during the storms, so their difference is uncertain.
