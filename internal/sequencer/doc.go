// Package sequencer allocates revisions from a quorum of members, without a leader or a disk.
//
// Each Member holds one counter in memory. A Client asks all members to reserve a range above
// their counters, takes the M-th lowest offer (M is a majority), and completes once M members are
// known to hold a counter at or above that offer. Two invariants follow:
//
//   - Uniqueness. A member offers only values congruent to its index, and each at most once.
//   - Real-time order. Of the M lowest offers, one comes from a member that held a counter at or
//     above every completed allocation, so its whole range is above them. The offers of one
//     allocation have equal lengths, so the chosen range starts no lower.
//
// Counters survive restarts through a ceiling in the catalog: no counter exceeds it, and a
// restarted member continues from it. A change of the members is a new epoch; see ChangeEpochs.
//
// Members also keep a bound for each key, with which any replica can serve a read; see ReadBounds. With those
// of each shard's types, a watch passes a shard without asking it; see ReadShardBounds.
//
// Everything in this package belongs to the node's event loop.
package sequencer
