package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

const (
	// maxAppendBytes bounds the entries of one message, unless it has only one.
	maxAppendBytes = 512 << 10
	// minAppendBytes is the size of the message that each shard may have in flight, whatever the others have.
	minAppendBytes = 64 << 10
	// After catchUpTimeout, a message counts as lost. Raft's own limit for each group still applies to it.
	catchUpTimeout = 2 * time.Second
	// A leader asks again after each heartbeat, and loses its position after catchUpWaitTimeout without that.
	catchUpWaitTimeout = 3 * TickInterval
)

// catchUpWindow bounds the stored entries that all leaders of this node have in flight to one other node.
// New entries are in memory anyway, and do not count.
type catchUpWindow struct {
	messages []catchUpMessage
	// waiters holds the refused shards, in order. Each reserves the size of one message against later ones.
	waiters []catchUpWaiter
}

type catchUpMessage struct {
	shard     domain.ShardID
	lastIndex uint64
	byteCount int
	sendTime  time.Duration
	// committedBytes is that of catchUpWindows at sendTime.
	committedBytes int
}

type catchUpWaiter struct {
	shard       domain.ShardID
	requestTime time.Duration
}

// admitMessage reports whether shard may send a message now.
func (w *catchUpWindow) admitMessage(shard domain.ShardID, limitBytes int, now time.Duration) bool {
	w.messages = slices.DeleteFunc(w.messages, func(m catchUpMessage) bool { return now-m.sendTime > catchUpTimeout })
	w.waiters = slices.DeleteFunc(w.waiters, func(waiter catchUpWaiter) bool { return now-waiter.requestTime > catchUpWaitTimeout })
	index := slices.IndexFunc(w.waiters, func(waiter catchUpWaiter) bool { return waiter.shard == shard })
	if index < 0 {
		index, w.waiters = len(w.waiters), append(w.waiters, catchUpWaiter{shard: shard})
	}
	usedBytes := index * maxAppendBytes
	for _, message := range w.messages {
		usedBytes += message.byteCount
	}
	if w.waiters[index].requestTime = now; usedBytes >= limitBytes {
		return false
	}
	w.waiters = slices.Delete(w.waiters, index, index+1)
	return true
}

// recordResponse frees the messages that response acknowledges. After a rejection, raft sends all again.
func (w *catchUpWindow) recordResponse(response *raftMessage) {
	w.messages = slices.DeleteFunc(w.messages, func(m catchUpMessage) bool {
		return m.shard == response.Shard && (response.Reject || m.lastIndex <= response.Index)
	})
}

// catchUpWindows holds the window of each peer.
type catchUpWindows struct {
	loop          *eventloop.Loop
	windowsByNode map[domain.NodeID]*catchUpWindow
	// committedBytes sums the entries that the node's leaders have committed, the last of them at commitTime.
	committedBytes int
	commitTime     time.Duration
}

func (c *catchUpWindows) getWindow(node domain.NodeID) *catchUpWindow {
	if c.windowsByNode[node] == nil {
		c.windowsByNode[node] = &catchUpWindow{}
	}
	return c.windowsByNode[node]
}

func (c *catchUpWindows) recordCommit(byteCount int) {
	c.committedBytes, c.commitTime = c.committedBytes+byteCount, c.loop.GetTime()
}

// admitBytes returns the size of the message that shard may send to node now, or zero.
//
// While the node commits writes, which share its link, the bytes in flight exceed those of a current follower by
// at most CatchUpQueueBytes. The lag thus falls by that much in each round trip, at any write rate.
func (c *catchUpWindows) admitBytes(node domain.NodeID, shard domain.ShardID) int {
	window, limits, now := c.getWindow(node), &c.loop.Tuning.Replication, c.loop.GetTime()
	if !window.admitMessage(shard, limits.CatchUpBytes, now) {
		return 0
	} else if now-c.commitTime > TickInterval {
		return maxAppendBytes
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
	return min(max(freeBytes, minBytes), maxAppendBytes)
}

func (c *catchUpWindows) recordMessage(node domain.NodeID, shard domain.ShardID, entries []*raftpb.Entry) {
	window := c.getWindow(node)
	window.messages = append(window.messages, catchUpMessage{shard, entries[len(entries)-1].GetIndex(), raftstore.GetDataSize(entries), c.loop.GetTime(), c.committedBytes})
}
