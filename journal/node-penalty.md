# One penalty for a node that fails again

## Problem

Two of five storage nodes died, were repaired, and then ran for 15 s at a time. They received replicas again after 5 s, and 6 of 12
shards lost their majority at the next crash. The only guard was five plans in a row with a heartbeat, in the leader's memory.

Tests in simulated time then showed more faults of the kind, all in the released code:

| Action | Harm |
|---|---|
| Repair, drain, catalog growth | Each selected a node in a crash loop, which has the fewest replicas. |
| Growth whose new coordinators die | The catalog kept four members, one of them dead, and survived no further failure. |
| Replica move whose destination dies | It never ended, although the source was healthy. |
| Drain of one of five coordinators while two are down | Two live members of four: a total outage. |

## Options

| Option | Result |
|---|---|
| A longer fixed wait | Fails for every longer uptime. |
| A delay that doubles | An uptime of 8 minutes causes three or four outages before the delay has passed it. |
| A delay of twice the last uptime, or of twice the last delay | Chosen. It covers every constant uptime from the second failure on. |
| Nodes that have ever failed stay a minority of each group | Covers the first failure, at which a crash loop looks like a reboot. But after three zones have failed in turn, no replica could return. |
| Nodes that failed together stay a minority | Chosen. The outages must overlap. A window of an hour for moves that only even out counts [left nodes empty](bugs/E42-node-stays-empty-after-two-crashes.md). |
| Allow a move if the destination has failed no more often than the source | Two rolling restarts would hide a crash loop. Kept only for drains, which would otherwise wait after such restarts. |
| Shrink a catalog of five with two dead members to three | It would survive one more node, but depend on one zone after the two have returned. Only an even number shrinks. |

The delay is limited to an hour, because a planned restart also counts, and two of them ten hours apart should not idle a node for twenty.
Failures are remembered for 24 hours, so the minority rule covers uptimes between the two limits. Both values are judgments, not measurements.

`backoff.Penalty` stores whether it is active, so a reader needs no clock. Its times are the catalog's elapsed time. A random number
in each heartbeat reveals a restart that misses no heartbeat. In format version 3 neither is available: only silences count, and a new
catalog leader forgets them.

A node may receive a minority of replicas after its first failure, and may then restart too quickly ever to count as dead. It therefore
loses its replicas at its third failure, if the balancer is on.

A stop by SIGTERM has since been [exempted](health-model.md).

## Results

| Test on real processes, `dead_node_timeout: 5s` | Before | After |
|---|---|---|
| Two of five nodes run for 15 s at a time | A shard had both at the first crash | No failed request; no replica after the second failure |
| A zone has its replicas again after its first outage | 6.1 to 6.4 s ([earlier run](replica-moves.md)) | 8.0 to 9.3 s |

## Open

- The catalog grows one member at a time. With two it depends on both, and with four in three zones on one zone, until the next step.
  Avoiding that needs a joint change that adds two voters.
- The replicas of a dead node go to a penalized node if there is no other.
