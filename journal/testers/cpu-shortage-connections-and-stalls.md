# A lack of CPU time, closed connections and stalled shards

A test of a6fbe7e6 with separate processes on three CPUs of a shared VM. The control is a build from before the tested changes.

## Finds

All three come from a35e3143, which withdraws a gateway that lacks CPU time. Each cluster had three gateways with equal resources.

| ID | Trigger | Result | Control | Cause |
|---|---|---|---|---|
| N880 | A CPU quota of 25%, and a read burst from a client that lists one or two gateways | All of its gateways withdraw. One stayed so for 294 s after the burst, while idle; 13 s at a quota of 50%. | An answer after 0.3 s | The use of its own quota counts as starvation, and the probe requires twice that quota. |
| N881 | Quotas of 10%, 15,400 requests/s, and one gateway of v0.6.0 | The two others withdraw: 79,238 and 76,284 failed requests | No failure | v0.6.0 never reports `starvedScore`. |
| N882 | A gateway restarts while the two others are at their quota of 10%, or share a CPU with 20 busy loops | Both withdraw at its start: 36,282 to 50,273 failed requests in four runs | No failure | An idle gateway is never late, and nothing bounds the number that withdraw. |

## Without a find

| Test | Runs | Result |
|---|---|---|
| Pauses, silent reboots, one-way and two-way partitions, firewalls, lost connection state and loss of large packets, partly with TLS, one gateway or v0.6.0 | 37 faults | No wrong answer. A client of all gateways stalled for at most 5.6 s, unless all links lost large packets. |
| Frozen, slow and full disks | 10 faults | At most 3.8 s with a healthy majority |
| Gateways that reach storage only through relays, with kills and pauses, once mixed with v0.6.0 | 2 | No violation in 104,000 writes and 69,000 reads |
| Random faults beside moves | 1 | No violation in 45,000 writes and 52,000 reads |
| A shard is killed or paused while 220 to 750 of its watch-lists wait for memory | 3 | No incomplete snapshot. Those of another namespace, on a healthy shard, took up to 9.8 s. |

## Leads

- Those 9.8 s end only because the gateway refuses the failed shard's requests after 8 s. A shard that is slow but answers may hold the queue for longer.
- A proxy that hangs on one bulk connection should now stall lists for 16 s instead of 4 s. Not tried.
- If all links lose packets above 1,200 bytes under large writes, all gateways withdraw (one run, no control).
- One coordinator with storage was killed and another's disk ran only every 3 s: no write finished in 20 s (one run, no control).
- Not tried: the limit on waiting requests of 5973ca55 under many concurrent calls, round trips above 1 s, and the search for replaced coordinators.
