package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// maxAppendBytes bounds the entries of one message, unless it has only one.
	maxAppendBytes = 512 << 10
	// After catchUpTimeout, a message counts as lost. Raft's own limit for each group still applies to it.
	catchUpTimeout = 2 * time.Second
	// A leader asks again after each heartbeat, and loses its position after catchUpWaitTimeout without that.
	catchUpWaitTimeout = 3 * tickInterval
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
type catchUpWindows map[domain.NodeID]*catchUpWindow

func (windows catchUpWindows) getWindow(node domain.NodeID) *catchUpWindow {
	if windows[node] == nil {
		windows[node] = &catchUpWindow{}
	}
	return windows[node]
}
