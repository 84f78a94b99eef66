# Watch creates, webhooks, short pages and the HAProxy sample

A model tester ran the unchanged programs from before and after 940b054d, 421b261f, 62e0f516, 6f544673, 88a22c49 and 66c51194, as separate processes on 6 CPUs of a busy machine. No run had a wrong answer.

| Run | Result |
|---|---|
| Creates, cancels and progress requests pipelined on raw streams, with 21 kills or pauses of gateways and majorities, and moves | 147,102 watches, 547,371 events and 171,204 progress responses matched the history. No created header was stale. |
| Selector lists with limits and short timeouts, under writes | 35 lists with 389 short pages equalled kube-apiserver's. A collection delete left no match. |
| Hints at a starting gateway | Kept in 6 of 6 starts, and lost in 3 of 3 before the fix |
| Two drains of API servers behind the HAProxy sample | None of 90 informers relisted |
| A hung webhook with objects of 20 KB | Another type's watch-list took 4 s |
| A restart of all storage nodes with delayed disk reads, at 3,000 requests/s and 1 GiB | No refusal, against 5,818 before the fix |
| The same at 6,000 requests/s and 256 MiB | No collapse, and a peak of 169 MiB. 16,503 refusals, against 32,855 |

## Finds

- **N1000: since 940b054d, the loss of a gateway can stall watches for over 10 s.** clientv3 resumes the watches of a stream in series, and each now waits for the coordinators.
  With 5,000 watches and reads of 3.9 ms, the last got its event after 18.8 s, against 0.8 s before. Through kube-apiserver it took 36.7 s, against 2.0 s.
  Without the delay between nodes it took 1.9 s. On kshard-apiserver, where those watches share a store watch, it took 0.3 s.
- **N1001: since 88a22c49, a 12 s outage of the coordinators makes the informers behind the HAProxy sample relist.** All servers fail `/readyz`, so HAProxy ends all watches and answers 503.
  90 informers made 361 further list attempts, and 460 after 15 s. They made none with the earlier sample, or with the check `/readyz?exclude=etcd&exclude=etcd-readiness`.
- **N1002: a slow conversion webhook still blocks the watch-lists of other types**, as before 62e0f516. Behind 60 watch-lists of 2,000 objects at 0.2 s a call, one of 20 ConfigMaps had no event after 60 s.
  It took 8.8 s without that delay, and 0.4 s on kube-apiserver. Each converted object resets the timer of `decodeGroup`, and `shouldYieldTurn` counts only the client's write time.

## Leads

- From the code: any other `/readyz` check that fails on all servers, such as that of a KMS plugin, takes the path of N1001.
- The refusals at 256 MiB came partly while the caches loaded, at latencies below 3 s. Their cause was not traced.
- Not run: slow pages of the Node authorizer, whose reader follows the continue token by its code, and duplicate initial events behind a slow webhook.
