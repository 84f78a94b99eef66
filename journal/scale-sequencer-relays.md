# Combine the allocations of a large cluster at relays

## Problem

Every sequencer member sees every allocation. With 300 busy shards paced 7.5 ms apart, that is 40,000 requests a second
at each member. On 1,000 machines the members reached 17,000 to 20,000 and stopped there. The rates held and no answer
was wrong, but reads took 59 ms at the median, the catalog leader lost and reopened 7 connections a second, and
`kshard status` timed out. The profile of that leader was 44% socket calls and 12% futexes, and two threads of the
machines' network tunnel ran at 65 to 100%.

## The wrong guess

The rehearsal (1,005 processes on 110 machines) showed 13,000 requests a second using 2.4 of a coordinator's 8 cores. I
extrapolated to 7 cores at 40,000 and skipped the relays. The limit was per thread, not per machine. Finding that on
1,000 machines cost about 90 core-hours. The rehearsal should have driven one member to saturation.

## Options

| Option | Requests at a member | Round trips | Result |
|---|---|---|---|
| Direct, paced | One per round of every shard | 1 | Saturated, as above |
| Direct, paced further apart | Fewer | 1, after a longer wait | Not run. Saturation already paced rounds 17 ms apart. |
| Ask only a majority | 3/5 of them, twice | 2 | Not run: no gain on paper |
| A member's node combines requests (kept) | 1/5 of them | About 2.5 | Below |

A relay needs no new protocol. The coordinator already has a client that shares one allocation among concurrent callers,
and a remote caller is one more. After 40 ms without a reply, the caller allocates directly and picks another relay.

One run each, on the same 1,000 machines and data, at 175,000 operations/s. The second followed a restart of all nodes.

| | Direct | Relays |
|---|---|---|
| Messages sent per coordinator per second, median and highest | 17,200, 20,100 | 7,100, 10,600 |
| Read p50 and p99, median generator | 59 ms, 119 ms | 32 ms, 83 ms |
| Write p50 and p99 | 61 ms, 119 ms | 32 ms, 75 ms |
| `kshard status` under load | Timed out after 15 s | 1.1 s |

## Left open

- The threshold of 64 shards is a guess: at 200 rounds a second each, they send 13,000 requests a second. No run compared
  both modes near it.
- Clients drift to the relay that times out least. One took 12,400 of 29,700 messages a second.
- In a cluster that uses relays, a silent coordinator adds 40 ms and a direct allocation to one round of its clients.
- The fault simulation of the whole system has too few shards to use relays. The sequencer's own randomized test covers them.
