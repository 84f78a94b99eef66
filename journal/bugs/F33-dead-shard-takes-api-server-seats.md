# F33: requests for a dead shard take all of kube-apiserver's seats

**Found by** a model tester of Kubernetes. **State:** fixed.

- **How it showed:** with the shard of Events down, a third of the requests for a healthy shard took over 10 s in kube-apiserver.
- **Cause:** a gateway held each request for 20 s, however long the shard had been down. Each held request occupies a seat of API priority and fairness.
- **Fix:** after 8 s of searching for a leader, a gateway keeps eight point requests and eight scans for that shard. It ends the other open ones, and
  refuses new ones with `ResourceExhausted`. It goes on searching without requests, so the refusals end with the outage. A pause of the gateway does not count as searching.

| Rejected | Why |
|---|---|
| Refuse with `Unavailable` | clientv3 repeats a read 100 times, which holds the seat and multiplies the load. |
| Refuse every request | A single client would fail just after the shard's return, where it used to wait. |
| A shorter timeout for all requests | It fails requests during an ordinary election or a partition that a relay repairs. |

- **Wrong first:** the refusals also began when all shards were down, where they protect nothing. The slow start of `TestAccidents` then served too few reads.
- **Cost:** in an outage of 8 to 20 s, most requests for that shard now fail instead of waiting. In the first 8 s they still take seats.
- **Tests:** `TestFewOperationsWaitForAShardThatIsDown` in `internal/net/shardclient`, and `TestFewListsWaitForAShardThatIsDown` in `internal/gateway`.
