package replica

import (
	"cmp"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// copyResponder answers one wire.CopyRequest. It needs no leader: the gateway decides whether a copy is
// current, from the closed revision at which it was read.
type copyResponder struct {
	loop  *eventloop.Loop
	node  domain.NodeID
	reply wire.CopyReply
	// triggerReply sends the answers that have been added since the last reply.
	triggerReply func()
	// missCount is the number of keys that are being read from the database. They share one reply.
	missCount int
}

func (s *Service) handleCopyRequest(caller eventloop.Caller, request *wire.CopyRequest) {
	c := &copyResponder{loop: s.loop, node: caller.Node}
	c.reply = wire.CopyReply{CopyHeader: request.CopyHeader, IsCold: !s.IsWarm(), Copies: make([]wire.Copy, 0, min(len(request.Keys), maxCopiesPerReply))}
	c.triggerReply = s.loop.NewTrigger(c.sendReply)
	for index := range request.Keys {
		key := &request.Keys[index]
		if r := s.findReplica(key.Shard); r == nil {
			c.addRefusal(key)
		} else {
			r.countRead(key.Key, request.Revision != 0)
			c.awaitKey(r, key)
		}
	}
	if len(c.reply.Copies) > 0 || len(request.Keys) == 0 {
		c.triggerReply()
	}
}

// awaitKey reads key once r has closed MinClosed. A copy is the state at exactly the closed revision, so
// that must not be compacted either.
func (c *copyResponder) awaitKey(r *replica, key *wire.CopyKey) {
	minClosed := max(key.MinClosed, r.store.GetKeyCompactRevision(key.Key))
	if r.closed >= minClosed {
		c.readKey(r, key)
		return
	}
	r.waitUntilClosed(minClosed, func(isClosed bool) {
		if isClosed {
			c.readKey(r, key)
		}
	})
}

func (c *copyResponder) readKey(r *replica, key *wire.CopyKey) {
	closed := r.closed
	revision := cmp.Or(c.reply.Revision, closed)
	if !r.state.canAccessKey(key.Key, anyRoutingVersion) || !r.canServeRead(revision) {
		c.addRefusal(key)
		return
	}
	c.missCount++
	r.keys.readKey(key.Key, revision, func(version domain.KeyValue, isValid bool) {
		c.missCount--
		switch {
		case !isValid:
			c.addRefusal(key)
		case len(version.Value) > c.loop.Tuning.PointReads.MaxValueBytes:
			c.addCopy(wire.Copy{Index: key.Index, Outcome: wire.CopyTooLarge})
		default:
			version.Key = ""
			c.addCopy(wire.Copy{Index: key.Index, Closed: closed, KeyValue: version})
		}
	})
}

func (c *copyResponder) addRefusal(key *wire.CopyKey) {
	c.addCopy(wire.Copy{Index: key.Index, Outcome: wire.CopyRefused})
}

// maxCopiesPerReply keeps a reply far below the transport's limit for one message.
const maxCopiesPerReply = 128

func (c *copyResponder) addCopy(answer wire.Copy) {
	if len(c.reply.Copies) == maxCopiesPerReply {
		c.sendReply()
	}
	c.reply.Copies = append(c.reply.Copies, answer)
	if c.missCount == 0 {
		c.triggerReply()
	}
}

func (c *copyResponder) sendReply() {
	c.loop.Notify(c.node, &c.reply)
	clear(c.reply.Copies)
	c.reply.Copies = c.reply.Copies[:0]
}
