# A simulator of 1,000 nodes

**Problem.** b99bb6da did not form 1,000 processes on 32 cores, and the fault simulation has neither that size nor a cost for a packet.

**Decision.** `kshard-sim scale` (`internal/simulation/scale`) is a second driver of the production code. It copies the transport's batching, deferral and
polling. A socket write takes 12 µs of the loop and a read 7 µs ([tick](tick.md)); a round trip and disk work take 0.5 ms. A coordinator's batch also lasts
as long as its code has taken on the real machine. Other nodes' code is free, so latencies are lower bounds. Values have 8 bytes.

A cost model per message was rejected: it cannot see a loop over all nodes, which is the kind of defect that this size exposes.
The price is that such runs do not repeat exactly. The test of growth therefore counts only messages, without the charge.

Wrong at first:

- All nodes started at the same instant, so their periodic messages coincided, and short windows measured either all or none of them. Starts are now spread over a second.
- The collector of the shared 5 GB heap ran inside the coordinators' batches, and single batches took 13 to 26 ms. It now runs between events. That also leaves out a coordinator's own collections.
- With other work on the same three CPUs, the coordinators' code took up to 40% longer. The figures of [the coordinators' loop](coordinator-loop.md) have that noise.

`TestNoCostGrowsFasterThanTheCluster` compares 64 and 128 shards, since relays change the protocol at 64. Per-gateway totals proved too noisy for a ratio:
one gateway that has seen a stall checks the sequencer ten times a second. Rates below one message per node and second are therefore not compared.
