package replica

import (
	"cmp"
	"slices"
	"strings"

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
	// hasCallbacks is false while every key has been answered at once. The responder is then reused.
	hasCallbacks bool
	// touchedShards and touchedKeys are the buffers of touchKeys.
	touchedShards []domain.ShardID
	touchedKeys   []string
}

func (s *Service) handleCopyRequest(caller eventloop.Caller, request *wire.CopyRequest) {
	c := s.idleResponder
	if c == nil {
		c = &copyResponder{loop: s.loop}
		c.triggerReply = s.loop.NewTrigger(c.sendReply)
	}
	c.node, c.reply.CopyHeader, c.reply.IsCold = caller.Node, request.CopyHeader, !s.IsWarm()
	c.reply.Copies = slices.Grow(c.reply.Copies, min(len(request.Keys), maxCopiesPerReply))
	c.touchKeys(s, request.Keys)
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
		c.sendReply()
	}
	if s.idleResponder = c; c.hasCallbacks {
		s.idleResponder = nil
	}
}

// touchKeys passes the keys of each shard to its store together.
func (c *copyResponder) touchKeys(s *Service, keys []wire.CopyKey) {
	c.touchedShards = c.touchedShards[:0]
	for first := range keys {
		shard := keys[first].Shard
		if slices.Contains(c.touchedShards, shard) {
			continue
		}
		c.touchedShards, c.touchedKeys = append(c.touchedShards, shard), c.touchedKeys[:0]
		for index := first; index < len(keys); index++ {
			if keys[index].Shard == shard {
				c.touchedKeys = append(c.touchedKeys, keys[index].Key)
			}
		}
		if r := s.findReplica(shard); r != nil {
			r.store.TouchKeys(c.touchedKeys)
		}
		clear(c.touchedKeys)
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
	c.hasCallbacks = true
	r.waitUntilClosed(minClosed, func(isClosed bool) {
		if isClosed {
			c.readKey(r, key)
			c.scheduleReply()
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
	if version, isCached := r.keys.readCachedKey(key.Key, revision); isCached {
		c.addVersion(key, closed, version)
		return
	}
	c.missCount, c.hasCallbacks = c.missCount+1, true
	r.keys.readStoredKey(strings.Clone(key.Key), revision, func(version domain.KeyValue, isValid bool) {
		if c.missCount--; isValid {
			c.addVersion(key, closed, version)
		} else {
			c.addRefusal(key)
		}
		c.scheduleReply()
	})
}

func (c *copyResponder) addVersion(key *wire.CopyKey, closed domain.Revision, version domain.KeyValue) {
	if version.Key = ""; len(version.Value) > c.loop.Tuning.PointReads.MaxValueBytes {
		c.addCopy(wire.Copy{Index: key.Index, Outcome: wire.CopyTooLarge})
	} else {
		c.addCopy(wire.Copy{Index: key.Index, Closed: closed, KeyValue: version})
	}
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
}

func (c *copyResponder) scheduleReply() {
	if c.missCount == 0 {
		c.triggerReply()
	}
}

func (c *copyResponder) sendReply() {
	c.loop.Notify(c.node, &c.reply)
	clear(c.reply.Copies)
	c.reply.Copies = c.reply.Copies[:0]
}
