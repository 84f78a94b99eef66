# Attributing load and latency

Metrics had the request rates of each type, but no client, namespace or key, and no size of lists.

| Option for `kshard top` | Verdict |
|---|---|
| The shards' request samples, which the balancer uses | They know no client. |
| A heavy-hitter table for each of four dimensions | Four map operations for every request. Not built. |
| Every Nth request | Misses the one list of 200 MB that is often the cause. |
| Sampling only while the command runs | No cost otherwise, but a burst is over when the operator looks. |
| Priority sampling by cost, aggregated at the query | Chosen: constant memory, unbiased, and one comparison for most requests. |

Measured on one gateway with TLS, at 15,000 reads/s, 2,500 writes/s and 13,000 events/s, on an overloaded 32-core machine.
Each figure is the share of the recording functions in one CPU profile, from 20 to 35 profile samples, so about ±0.2 points.

| Version | Share of the gateway's CPU |
|---|---|
| A heap of pointers, with each window starting from threshold 0 | 0.9%, of which the sampler 0.65% |
| Priorities inside the heap, and starting from a quarter of the last threshold | 0.8%, of which the sampler 0.2% |
| The worker copies the client's name, so that the loop does not read the stream | 0.5% |

The microbenchmark gave 36 ns a record and so predicted 0.1%; it has no cache misses. At first a list had the same fixed cost
as a point read, and 32 lists/s were estimated as 13. With 64 KiB the estimate was 29.

A write's reply carries the leader's three stage times, so that one log line has the client and the cause. Logging on the
leader instead would have needed no format change, but two logs to correlate.

## Alerts

Alertmanager's inhibition rules would need a second file in every installation. The rules instead consult Prometheus's
`ALERTS` series. Only a firing cause silences an effect: a cause that kept returning to pending would otherwise hide the effect
without ever alerting itself.
