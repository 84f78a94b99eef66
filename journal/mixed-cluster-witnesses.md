# Witnesses in a cluster that still runs v0.5.0

The disk check of v0.5.0 lets a coordinator count itself once a read quorum of storage nodes has answered. The new attester counted
a coordinator for its own disk without them. [A review](protocol-review-11.md) found the lost write that follows.

| Option | Result |
|---|---|
| New storage nodes confirm no disk | They already confirm none. The storage nodes and the third coordinator may all be old, so no answer of a new node decides the check. |
| Upgrade storage nodes first | A node can have both roles, and a new leader then attests beside old storage nodes. Nodes can also go back in any order. |
| Never count the owner in format 5 | The catalog stops whenever one of three coordinators restarts, which every upgrade does. |
| Require the old quorum only for an old owner | An upgraded coordinator can go back to v0.5.0 on a snapshot of its machine. |
| Require the old quorum for every owner, with a frozen list | Released in v0.6.0. Replaced storage nodes stayed in the list: [E36](bugs/E36-frozen-storage-witnesses-stop-the-cluster.md), [E37](bugs/E37-safe-zone-with-frozen-witnesses.md). |
| Refuse `node drain` and `node remove` in format 5 | Not built. A storage node that dies is replaced without a command. |
| Keep the list current, as v0.5.0 does | Not built. It is the second consensus protocol that [v0.6.0 removed](coordinator-witnesses.md). |
| Hand over to the empty list once | Chosen: `internal/witness/legacy_record.go`. |

## The safety argument of the retirement

Only a check by v0.5.0 that counts the owner is at risk. Such a check takes its storage nodes from the first list on the snapshot, or from an override above the snapshot's adopted epoch.

1. One log write, with the sequence number h, makes the first list empty and adopts the highest epoch. An empty list has no read quorum.
   So on each snapshot from h on, v0.5.0 needs a majority of the other coordinators, which meets every majority that has attested a write.
2. Until a majority of the other coordinators has stored h, the owner reports its former lists and epoch. Each attested write then also has the storage quorum that a snapshot before h needs.
3. Each check by v0.5.0 has a majority, of which at most one member is the owner. So it meets the majority of step 2, and refuses each snapshot before h. From then on, the owner reports the empty list.

Step 2 counts coordinators in any state, as the attester of v0.5.0 does. That lets a wiped coordinator end a stall of v0.6.0. It uses the two rounds of a start, so all held h at one time.

Between the steps, the disk has a second list that no nodes can satisfy. If v0.5.0 continues on it, it never counts the owner until it has finished the handover by the rule of step 2.
This program reads the former records from two other keys instead, so a crash between the steps costs it no availability.

**Wrong guesses, found by reasoning.** The handover of v0.5.0 to an empty list is not enough: the other coordinators can later finish an override, with which a snapshot counts itself again.
Adopting only the overrides that the owner knows leaves a race among five coordinators.

## Overrides

The invariant of v0.5.0 is that a majority without the owner stores an override before it is final, so every quorum sees it. v0.6.0 broke that by forgetting them ([D2](bugs/D2-forgotten-witness-overrides.md)).
This program reports those on its disk, restores them in a merge, and applies them as v0.5.0 does. It still counts toward no new one.

## Other releases in the cluster

| Node | Effect |
|---|---|
| An attester of v0.5.0 or v0.6.0 | It takes the lists and the epoch from the owner's reply, so it needs no storage node for a retired owner. |
| An owner of v0.6.0 | It keeps its frozen list until it is upgraded. Status reports the stops that this forbids. |
| A retired owner that goes back to v0.5.0 | It hands over to a current list. It ignores overrides for good, so [N171](bugs/N171-returning-coordinator-needs-removed-nodes.md) returns for its disk. |
