# Batches of attestations

**Problem.** With a zone down, each round of each shard needs two marks attested. Each mark went to each coordinator in a query of its own.
At 305 shards and a tick of 9 ms, that is 68,000 queries a second on each of the four remaining coordinators, which saturate at about 13,000.

| Option | Packets a second on each coordinator | Result |
|---|---|---|
| One query for both marks of a round | 34,000, calculated | 64% of the loop for socket calls alone; rejected |
| Marks ride in the next tick's allocation | None | Adds most of a tick to each write, where p99 is already 46 of 50 ms; not built |
| Relays on storage nodes | About 5,000, calculated | Shards would depend on each other's nodes; not built |
| The sequencer's relay combines them for 1 ms | 8,600 requests and 1,600 batch queries, measured | Chosen |

A leader also waits for a majority of acknowledgements before it asks, so both marks share a request. It sends 1.15 requests for each round.

The relay attests the batch as one unit, with the same set of acknowledgements and incarnations as a single mark. Its cost is thus per batch.
A witness names the marks that it refuses, so one superseded disk does not fail the others.

A late mark is sent to each witness by itself, but only once in 50 ms, and newer marks still take the relay. Going direct for some time
after a timeout was rejected: under overload all nodes would do so, and keep the coordinators overloaded.

A node without a relay sends the batch itself. Votes, the catalog's commits and format 5 use single queries.
The planted bug `relay-confirms-without-witnesses` failed seed 13. [The coordinators' loop](coordinator-loop.md) has the latencies.
