// Package raftgroup runs Raft for the replicas of one node, and has no other job. Each Group passes ticks, messages and
// raft.Ready values between the Raft library, the log, its peers and its Machine. A Set holds the groups of the node.
//
// Its subdirectories hold the mechanisms around that. Each imports only those before it:
//
//	raftstore   the shared log, the manifest and the databases
//	snapshot    the transfer of a database
//	integrity   the scrub, the comparison of replicas, and the rebuild of a damaged one
//	catchup     the limits on the catch-up of a follower
//	latency     the delays that a replica reports, and the transfers of leadership by them
//	membership  the order of configuration changes
//	rollback    the restrictions on a replica whose disk may have lost writes
//	rafthost    the life cycle of the disk and its replicas; it alone imports this package
//
// # Durability
//
// A replica sends no Raft message before its term is durable, and no vote or acknowledgement before its log is.
// It applies only entries that it has stored. A leader sends entries while it writes them, since it never leads
// that term again after a crash. Package witness covers disks that lose synced writes.
//
// # Membership
//
// A successor joins as a learner, and becomes a voter in one joint change once it has caught up. On the same node,
// the old voter is removed first, so the node never has two votes and may lose its disk again at any step. The old
// replica is deleted once a majority of the new voters has durably learned of its removal. Without a leader,
// pre-votes tell a learner of its committed promotion, and a removed replica tells the candidates of its removal.
//
// # Concurrency
//
// Everything runs on the node's event loop, except Machine.Apply and the work passed to
// Group.RunInBackground.
package raftgroup
