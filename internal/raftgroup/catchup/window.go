// Package catchup limits the work by which a lagging follower catches up: Windows bounds the bytes in flight to a node,
// and Credit the rate for one replica. It affects only timing, and belongs to the node's event loop.
package catchup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

const (
	// tickInterval is the time between two heartbeats, and between two calls of Credit.Renew.
	tickInterval = 100 * time.Millisecond
	// MaxAppendBytes bounds the entries of one message, unless it has only one.
	MaxAppendBytes = 512 << 10
	// minAppendBytes is the size of the message that each shard may have in flight, whatever the others have.
	minAppendBytes = 64 << 10
	// After messageTimeout, a message counts as lost. Raft's own limit for each group still applies to it.
	messageTimeout = 2 * time.Second
	// A leader asks again after each heartbeat, and loses its position after waitTimeout without that.
	waitTimeout = 3 * tickInterval
)

// nodeWindow bounds the stored entries that all leaders of this node have in flight to one other node.
// New entries are in memory anyway, and do not count.
type nodeWindow struct {
	messages []sentMessage
	// waiters holds the refused shards, in order. Each reserves the size of one message against later ones.
	waiters []shardWaiter
}

type sentMessage struct {
	shard     domain.ShardID
	lastIndex uint64
	byteCount int
	sendTime  time.Duration
	// committedBytes is that of Windows at sendTime.
	committedBytes int
}

type shardWaiter struct {
	shard       domain.ShardID
	requestTime time.Duration
}

// admitMessage reports whether shard may send a message now.
func (w *nodeWindow) admitMessage(shard domain.ShardID, limitBytes int, now time.Duration) bool {
	w.messages = slices.DeleteFunc(w.messages, func(m sentMessage) bool { return now-m.sendTime > messageTimeout })
	w.waiters = slices.DeleteFunc(w.waiters, func(waiter shardWaiter) bool { return now-waiter.requestTime > waitTimeout })
	index := slices.IndexFunc(w.waiters, func(waiter shardWaiter) bool { return waiter.shard == shard })
	if index < 0 {
		index, w.waiters = len(w.waiters), append(w.waiters, shardWaiter{shard: shard})
	}
	usedBytes := index * MaxAppendBytes
	for _, message := range w.messages {
		usedBytes += message.byteCount
	}
	if w.waiters[index].requestTime = now; usedBytes >= limitBytes {
		return false
	}
	w.waiters = slices.Delete(w.waiters, index, index+1)
	return true
}

// recordResponse frees the messages of shard through index. After a rejection, raft sends all again.
func (w *nodeWindow) recordResponse(shard domain.ShardID, index uint64, isRejection bool) {
	w.messages = slices.DeleteFunc(w.messages, func(m sentMessage) bool {
		return m.shard == shard && (isRejection || m.lastIndex <= index)
	})
}

// Windows holds the window of each peer.
type Windows struct {
	loop          *eventloop.Loop
	windowsByNode map[domain.NodeID]*nodeWindow
	// committedBytes sums the entries that the node's leaders have committed, the last of them at commitTime.
	committedBytes int
	commitTime     time.Duration
}

// NewWindows returns the windows of the node of loop.
func NewWindows(loop *eventloop.Loop) *Windows {
	return &Windows{loop: loop, windowsByNode: map[domain.NodeID]*nodeWindow{}}
}

// RecordResponse takes a MsgAppResp of node.
func (c *Windows) RecordResponse(node domain.NodeID, shard domain.ShardID, index uint64, isRejection bool) {
	c.getWindow(node).recordResponse(shard, index, isRejection)
}

func (c *Windows) getWindow(node domain.NodeID) *nodeWindow {
	if c.windowsByNode[node] == nil {
		c.windowsByNode[node] = &nodeWindow{}
	}
	return c.windowsByNode[node]
}

// RecordCommit counts the entries that a leader of the node has committed.
func (c *Windows) RecordCommit(byteCount int) {
	c.committedBytes, c.commitTime = c.committedBytes+byteCount, c.loop.GetTime()
}

// AdmitBytes returns the size of the message that shard may send to node now, or zero.
//
// While the node commits writes, which share its link, the bytes in flight exceed those of a current follower by
// at most CatchUpQueueBytes. The lag thus falls by that much in each round trip, at any write rate.
func (c *Windows) AdmitBytes(node domain.NodeID, shard domain.ShardID) int {
	window, limits, now := c.getWindow(node), &c.loop.Tuning.Replication, c.loop.GetTime()
	if !window.admitMessage(shard, limits.CatchUpBytes, now) {
		return 0
	} else if now-c.commitTime > tickInterval {
		return MaxAppendBytes
	}
	minBytes, inFlightBytes, currentBytes := minAppendBytes, 0, 0
	for _, message := range window.messages {
		inFlightBytes, currentBytes = inFlightBytes+message.byteCount, max(currentBytes, c.committedBytes-message.committedBytes)
		if message.shard == shard {
			minBytes = 0
		}
	}
	// The messages that a rejection has freed may still be unsent.
	freeBytes := limits.CatchUpQueueBytes + currentBytes - max(inFlightBytes, c.loop.GetUnsentBytes(node))
	return min(max(freeBytes, minBytes), MaxAppendBytes)
}

// RecordMessage must follow each result of AdmitBytes that is used.
func (c *Windows) RecordMessage(node domain.NodeID, shard domain.ShardID, entries []*raftpb.Entry) {
	window := c.getWindow(node)
	window.messages = append(window.messages, sentMessage{shard, entries[len(entries)-1].GetIndex(), raftstore.GetDataSize(entries), c.loop.GetTime(), c.committedBytes})
}
