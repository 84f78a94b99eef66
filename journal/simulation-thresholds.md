# Randomized thresholds in the simulation

## Problem

With coverage counters, seeds 1 to 300 of v0.2.0 never ran a sequencer relay, a list segment, the queue of point
requests, the reclaiming of list memory, feed shedding or the balancer's planning. Their thresholds were constants
that suit 64 shards, 100 keys a page or 32 MiB/s, and a simulated cluster has 3 shards and 14 keys.

## Options

| Option | Assessment |
|---|---|
| Larger simulated clusters and loads | Not built. The cost of a seed grows with its nodes and requests. |
| One more option for each threshold | The existing way. Each needs plumbing through `node.Options`, and `ReadsEveryPageAhead` had become a branch that only the simulation took. |
| One value on the event loop | Chosen. Every component has the loop, and one line gives a threshold's production value and its alternatives. |

## Result

Statement coverage of 300 seeds. The second column also includes the faults and the code that were added at the same
time, so it is not the gain of the thresholds alone.

| Package | v0.2.0 | `ed3ef03` |
|---|---|---|
| `gateway` | 77.6% | 93.8% |
| `sequencer` | 88.8% | 97.6% |
| `shardclient` | 91.6% | 97.2% |
| `controller/balancer` | 36.0% | 74.5% |

With the thresholds alone, the seeds reached all six mechanisms, and seeds 1 to 4,300 had no violation. Bugs had
been expected there.

## Wrong guesses

- A list memory of 16 KiB was expected to make lists wait. 300 seeds reached that by chance, and no longer did after
  unrelated changes. With 2 KiB and bursts of lists, each of four blocks of 20 seeds does.
- The hazard `late-export-replaces-disk` had been dropped because it took about a thousand seeds. A fault that stalls
  the first export of a move and cancels it still took 749. Only the read of recent changes can meet discarded history,
  and only a new leader reads those from its store. With a leader transfer before the stall, 5 of 11 seeds fail.
