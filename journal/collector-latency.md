# Why a garbage collection delayed reads

## Problem

At the reference load, read p99 was 29 ms against an SLO of 25. With the gateways' collector suspended it was 21 to 24, yet one run with 1 GiB of garbage
between collections instead of 256 MiB had 32 ([tick.md](tick.md)).

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The loop's thread keeps its processor while it sleeps, so the goroutines that it wakes must be stolen. Idle mark workers occupy all other processors, and steal nothing. | In an execution trace, p99 of the wait for a processor was 4.8 ms during marking and 0.5 ms otherwise. The gRPC workers waited up to 16 ms. | The thread yields if a goroutine is runnable and no processor is idle. |
| A gateway collected every 2 s, for 20 ms or more: over 1% of the time. | 3.4 KB allocated for each request | Up to 1 GiB of garbage. An event's encoding, a quarter of those bytes, is recycled after its last delivery. |
| The first write to a huge page took 5 to 10 ms, because the host supplies memory on demand. The heap reaches new or released pages at the top of a cycle, just before the collection. | Turns of a worker that took 14 to 27 ms had 1 to 3 page faults and up to 20 ms of CPU time. Without huge pages they were rare. | A goroutine faults in the next 2 s of heap growth. |
