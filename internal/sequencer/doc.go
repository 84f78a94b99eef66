// Package sequencer allocates revisions from a quorum of members, without a leader or a disk.
//
// Each of the N Members holds one counter in memory. M is a majority, and K is N-M+1, so any K members include one
// of any M. A Client asks all members to reserve a range above their counters, takes the K-th lowest offer, and
// completes once M members are known to hold a counter at or above that offer. All N offers show that in one round
// trip. A client that does not wait for them writes its choice back in a second one. Two invariants follow:
//
//   - Uniqueness. A member offers only values congruent to its index, and each at most once.
//   - Real-time order. Of the K lowest offers, one comes from a member that held a counter at or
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
