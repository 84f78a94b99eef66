package raftgroup

import "go.etcd.io/raft/v3/raftpb"

// durableTermState enforces that no Raft message leaves a replica before its term is durable.
//
// With AsyncStorageWrites, raft delays only votes and acknowledgements. It requests votes at once, and
// wins without its own. A candidate that crashed before its write could then campaign for the same term
// again, with a shorter log: it would lead the term twice, or count a vote for entries that it has lost.
//
// The log is written in order, so a candidate's durable term implies its vote and every entry that its
// request names. A leader may still send entries before it has written them, because after a crash it
// never leads that term again, and raft counts its own copy only once that is durable.
type durableTermState struct {
	durableTerm uint64
	// deferredMessages wait for durableTerm to rise, in the order of their creation.
	deferredMessages []*raftpb.Message
}

// deferUntilTermIsDurable reports whether message must wait, and then keeps it for raiseDurableTerm.
func (g *Group) deferUntilTermIsDurable(message *raftpb.Message) bool {
	// A pre-vote names a term that its sender has not entered.
	isDeferred := min(message.GetTerm(), g.GetTerm()) > g.durableTerm
	if isDeferred {
		g.deferredMessages = append(g.deferredMessages, message)
	}
	return isDeferred
}

func (g *Group) raiseDurableTerm(term uint64) {
	messages := g.deferredMessages
	g.durableTerm, g.deferredMessages = term, nil
	for _, message := range messages {
		g.sendRaftMessage(message)
	}
}
