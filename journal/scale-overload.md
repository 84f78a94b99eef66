# Bound the work that an overload creates

## Problem

The peak load had run for 15 minutes without an error. I killed and restarted all nodes with the balancer off, which also
stops the spreading of leaders, and applied the same load. It collapsed in the first second and stayed collapsed: of 19
million requests 2.3 million failed, and reads took 1.2 s at the median. No answer was wrong. A second run did the same.

Nine of the twelve storage machines were at their usual load. The three that shared three shards sent 145,000 to 487,000
messages a second instead of 20,000, and two of those shards had no leader that answered. Each gateway held over 100,000
requests and retried every refused one up to ten times a second. Refusing them took the leaders' whole loop.

The trigger was probably cold caches on a machine that led more than one shard. I saw two leaders on one machine
afterwards; the commit that fixes this says three, which I had not observed.

## Options

| Option | Verdict |
|---|---|
| Longer backoff | Retries still grow with the backlog, and every failover gets slower. Not run. |
| Fail requests early | API servers retry reads themselves, and a failover would show as errors. Not run. |
| At most 1,024 active operations per gateway and shard, the rest in a queue (kept) | Retries are bounded at about 10,000 a second per gateway and shard. A dead shard delays only its own queue. |

The next run, with the window, had no error. It also had the balancer on and warmer caches, so it does not isolate the
window. The failure run in [docs/sizing.md](../docs/sizing.md) and `TestBacklogDoesNotMultiplyRetries` cover the backlog.

The window caps one gateway at 1,024 operations per latency for one shard: 50,000 a second at 20 ms.
