# Witnesses in a cluster that still runs v0.5.0

The disk check of v0.5.0 lets a coordinator count itself once a read quorum of storage nodes has answered. The new attester counted
a coordinator for its own disk without them. [A review](protocol-review-11.md) found the lost write that follows.

| Option | Result |
|---|---|
| New storage nodes confirm no disk | They already confirm none. The storage nodes and the third coordinator may all be old, so no answer of a new node decides the check. |
| Upgrade storage nodes first | A node can have both roles, and a new leader then attests beside old storage nodes. Nodes can also go back in any order. |
| Never count the owner in format 5 | The catalog stops whenever one of three coordinators restarts, which every upgrade does. |
| Require the old quorum only for an old owner | An upgraded coordinator can go back to v0.5.0 on a snapshot of its machine. |
| Require the old quorum for every owner in format 5 | Chosen: `internal/witness/legacy_quorum.go`. |

Only the last was built. An upgraded owner reports the list that v0.5.0 left on its disk and never changes it, so no handover is needed.
The cost: if most of those storage nodes are replaced before format 6 is active, the catalog needs all three coordinators until then.

`TestCoordinatorCountsForItsOwnDiskOnlyWithStorageNodes` runs the real v0.5.0. Without the fix, both of its cases commit with one storage node.
It checks the write quorum, and restores no snapshot.

## What remains

An override that became final under v0.5.0 replaces the list of an absent coordinator. An upgraded node forgets overrides, and lets no new one become final.
If the owner has not adopted an override when it or the coordinator that answers for it is upgraded, writes use the former list and a later check by v0.5.0 the new one.
That needs an upgrade step while the owner is absent, which `status --wait-until-safe` prevents.
