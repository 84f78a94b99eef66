# The order of a replica's replacement

## Problem

Version 0.2.0 promoted a successor and then removed its predecessor. After a wipe both were on one node, which had two
of four votes for about 100 ms. A second wipe in that time left two intact replicas without a quorum for good.
A simulated disk loss at a random step of the repair failed 11 of 20 seeds.

## Options

A and B are healthy, X is replaced, and Y is its successor.

| Order | X and Y lose their disks | X is only down, and B loses its disk |
|---|---|---|
| Promote, then remove | Lost: A and B are 2 of 4 | Continues when X returns |
| Remove, then promote | Continues | Lost: A is 1 of 2 |
| One joint change | Continues | Continues when X returns |

The first fix removed every inactive predecessor first, because that needs no new log entry. The guess was that an inactive
voter is worth nothing. That is wrong for a node that is down with an intact disk: the simulation of old disks lost a shard
in 2 of 60 seeds, each with a single lost disk.

That fix also refused a promotion on which the quorum would depend. With another voter dead and no further spare, a move then
never finished. The rule now applies only to a vote that is added without a predecessor.

## Decision

- On the same node the predecessor's disk is known to be gone, so it is removed first. That works in format version 2.
- On another node the change is joint. It needs two more fields in the applied state, so version 2 keeps promoting first,
  which takes two lost disks to fail.
- The predecessor stays until the successor has caught up. A volume that was only unmounted can come back until then.

Reading the code showed two more gaps, each now with a test:

- The leader reported a removal as complete once it had applied it, and the removed replica was deleted. Followers that
  had not learned the commit index still needed that vote if the leader's disk was lost next. The leader now commits an
  empty entry first, which followers store together with the commit index.
- A node deleted a replica on the catalog's word alone, which a delayed `DropReplica` could make wrong. It now asks a voter.
