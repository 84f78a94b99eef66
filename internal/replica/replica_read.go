package replica

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// readResponder answers one wire.ReplicaReadRequest. It needs no leader: the gateway decides whether a replica read is
// current, from the closed revision at which it was read.
type readResponder struct {
	loop   *eventloop.Loop
	caller eventloop.Caller
	reply  wire.ReplicaReadReply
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

func (s *Service) handleReplicaReadRequest(caller eventloop.Caller, request *wire.ReplicaReadRequest) {
	c := s.idleResponder
	if c == nil {
		c = &readResponder{loop: s.loop}
		c.triggerReply = s.loop.NewTrigger(c.sendReply)
	}
	c.caller, c.reply.ReplicaReadHeader = caller, request.ReplicaReadHeader
	c.reply.IsLoading, c.reply.IsCold = !s.IsWarm(), !s.IsWarm() || s.isCatchingUp
	c.reply.Reads = slices.Grow(c.reply.Reads, min(len(request.Keys), maxReadsPerReply))
	c.touchKeys(s, request.Keys)
	for index := range request.Keys {
		key := &request.Keys[index]
		if r := s.findServingReplica(key.Shard); r == nil {
			c.addRefusal(key)
		} else {
			r.countRead(key.Key, request.Revision != 0)
			c.awaitKey(r, key)
		}
	}
	if len(c.reply.Reads) > 0 || len(request.Keys) == 0 {
		c.sendReply()
	}
	if s.idleResponder = c; c.hasCallbacks {
		s.idleResponder = nil
	}
}

// touchKeys passes the keys of each shard to its store together.
func (c *readResponder) touchKeys(s *Service, keys []wire.ReplicaReadKey) {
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

// awaitKey reads key once r has closed MinClosed. A replica read is the state at exactly the closed revision, so
// that must not be compacted either.
func (c *readResponder) awaitKey(r *replica, key *wire.ReplicaReadKey) {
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

func (c *readResponder) readKey(r *replica, key *wire.ReplicaReadKey) {
	closed := r.closed
	revision := cmp.Or(c.reply.Revision, closed)
	if failpoint.IsEnabled("current-replaces-closed") {
		closed = max(closed, r.service.sequencer.GetKnownRevision())
	}
	if r.checkKeyAccess(key.Key, revision) != wire.StatusOK && (!failpoint.IsEnabled("fenced-source-serves-copy") || r.state.findSpan(key.Key) == nil) {
		c.addRefusal(key)
		return
	}
	if version, isCached := r.keys.readCachedKey(key.Key, revision, c.loop.Tuning.PointReads.MaxValueBytes); isCached {
		c.addVersion(key, closed, version)
		return
	}
	if r.hasSecondaryLoad() {
		c.addRefusal(key)
		return
	}
	c.missCount, c.hasCallbacks = c.missCount+1, true
	r.keys.readStoredKey(strings.Clone(key.Key), revision, func(version domain.KeyValue, outcome wire.ReplicaReadOutcome) {
		if c.missCount--; outcome == wire.ReplicaReadOK {
			c.addVersion(key, closed, version)
		} else {
			c.addRead(wire.ReplicaRead{Index: key.Index, Outcome: outcome})
		}
		c.scheduleReply()
	})
}

func (c *readResponder) addVersion(key *wire.ReplicaReadKey, closed domain.Revision, version domain.KeyValue) {
	if version.Key = ""; len(version.Value) > c.loop.Tuning.PointReads.MaxValueBytes {
		c.addRead(wire.ReplicaRead{Index: key.Index, Outcome: wire.ReplicaReadTooLarge})
	} else {
		c.addRead(wire.ReplicaRead{Index: key.Index, Closed: closed, KeyValue: version})
	}
}

func (c *readResponder) addRefusal(key *wire.ReplicaReadKey) {
	c.addRead(wire.ReplicaRead{Index: key.Index, Outcome: wire.ReplicaReadRefused})
}

// maxReadsPerReply keeps a reply far below the transport's limit for one message.
const maxReadsPerReply = 128

func (c *readResponder) addRead(answer wire.ReplicaRead) {
	if len(c.reply.Reads) == maxReadsPerReply {
		c.sendReply()
	}
	c.reply.Reads = append(c.reply.Reads, answer)
}

func (c *readResponder) scheduleReply() {
	if c.missCount == 0 {
		c.triggerReply()
	}
}

func (c *readResponder) sendReply() {
	c.loop.NotifyCaller(c.caller, &c.reply)
	clear(c.reply.Reads)
	c.reply.Reads = c.reply.Reads[:0]
}
