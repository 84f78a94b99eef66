package watch

import (
	"sort"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

const (
	// minReplyBytes is the lowest byte limit of a request to one shard.
	minReplyBytes = 64 << 10
	// replyFillRatio is the part of that limit that the busiest shard is expected to fill. A shard
	// that reaches the limit truncates the batch, which wastes the later events of the others.
	replyFillRatio = 0.7
	// maxWidthGrowth bounds the revision range of a batch relative to its sample.
	maxWidthGrowth = 4
	// storedEventOverhead approximates what a replica counts for an event besides keys and values.
	storedEventOverhead = 64
	historyRetryDelay   = 20 * time.Millisecond
)

// batch is a range of revisions of a topic's stored history.
type batch struct {
	// Until the batch is loaded, eventLog has no events and its through is only an upper bound.
	eventLog
	// maxReplyBytes is the byte limit of each request.
	maxReplyBytes int64
	isUrgent      bool
	// size is what the batch adds to Hub.historyBytes. It is an estimate until the batch is loaded.
	size int64
	// sample is zero until the batch is loaded.
	sample batchSample
	// task and releaseSlot are set during the read.
	task        *eventloop.Task
	releaseSlot func()
	// isNeeded is temporary state of trimHistory.
	isNeeded bool
}

// batchSample describes a loaded batch, from which the ranges of the next ones are extrapolated.
type batchSample struct {
	after, through domain.Revision
	// size is the decoded size of all events, and replyBytes the stored size of the largest reply.
	size, replyBytes int64
	// isProtobuf is true if the first event holds a Kubernetes protobuf object.
	isProtobuf bool
}

// newBatch returns an unloaded batch inside (after, limit] with a decoded size of about
// targetBytes. Without a sample that has events, only the byte limit of the requests determines its end.
// A gap of revisions thus takes one read, however wide it is.
func newBatch(after, limit domain.Revision, sample batchSample, targetBytes int64, routeCount int) *batch {
	getReplyLimit := func(totalBytes int64) int64 {
		return min(max(totalBytes/int64(routeCount), minReplyBytes), wire.MaxPageBytes)
	}
	b := &batch{eventLog: eventLog{after: after, through: limit}}
	if sample.size == 0 {
		b.maxReplyBytes = getReplyLimit(targetBytes / 2)
		return b
	}
	b.maxReplyBytes = getReplyLimit(2 * targetBytes)
	growth := min(maxWidthGrowth, float64(targetBytes)/float64(sample.size+1), replyFillRatio*float64(b.maxReplyBytes)/float64(sample.replyBytes+1))
	// A small remainder before the next batch is not worth a read of its own.
	if width := max(domain.Revision(growth*float64(sample.through-sample.after)), 1); width+width/4 < limit-after {
		b.through = after + width
	}
	b.size = int64(growth * float64(sample.size))
	return b
}

func (b *batch) isLoaded() bool { return b.sample.through > 0 }

// readBatch loads b from all shards in parallel, or returns a failed reply. b may end earlier than
// was planned, but it is not empty of revisions.
func (t *topic) readBatch(task *eventloop.Task, b *batch) *wire.ChangesReply {
	replies, failure := t.requestChanges(task, b)
	if failure != nil {
		if failure.Status != wire.StatusCompacted {
			task.Sleep(historyRetryDelay)
		}
		return failure
	}
	for _, reply := range replies {
		b.through = min(b.through, reply.Through)
	}
	b.sample = batchSample{after: b.after, through: b.through}
	var events []sizedEvent
	for _, reply := range replies {
		count := sort.Search(len(reply.Events), func(index int) bool { return reply.Events[index].Current.ModRevision > b.through })
		replyBytes := 0
		for _, event := range reply.Events[:count] {
			events = append(events, newSizedEvent(etcdwire.NewEvent(event)))
			replyBytes += storedEventOverhead + len(event.Current.Key) + len(event.Current.Value) + len(event.Previous.Key) + len(event.Previous.Value)
		}
		b.sample.replyBytes = max(b.sample.replyBytes, int64(replyBytes))
	}
	if len(replies) > 1 {
		sortEvents(events)
	}
	for _, event := range events {
		b.appendEvent(event)
	}
	b.sample.isProtobuf = len(events) > 0 && hasProtobufValue(events[0].event)
	t.hub.historyBytes += b.endOffset - b.size
	b.size, b.sample.size = b.endOffset, b.endOffset
	return nil
}

// requestChanges returns replies that cover the topic's span and end above b.after, or a failure.
func (t *topic) requestChanges(task *eventloop.Task, b *batch) (replies []*wire.ChangesReply, failure *wire.ChangesReply) {
	h := t.hub
	unavailable := &wire.ChangesReply{Header: wire.Header{Status: wire.StatusUnavailable}}
	routes := h.getRoutes(t.span)
	if len(routes) == 0 {
		return nil, unavailable
	}
	// Closed is no higher than b needs, because a shard whose apply thread lags closes revisions late.
	common := wire.ChangesRequest{
		After: b.after, Through: b.through, Closed: min(b.through, t.log.after), CompactRevision: h.state.CompactRevision, MaxBytes: b.maxReplyBytes,
		IsUrgent: b.isUrgent,
	}
	task.RunParallel(len(routes), func(task *eventloop.Task, index int) {
		request := common
		// There is more than one step only if the route is split meanwhile.
		for request.Span = routes[index].Span; ; {
			h.statistics.HistoryReads++
			reply, readSpan := h.shards.ReadChanges(task, request)
			if reply.Status == wire.StatusOK && reply.Through <= b.after {
				reply = unavailable
			}
			if reply.Status != wire.StatusOK {
				if failure == nil || reply.Status == wire.StatusCompacted {
					failure = reply
				}
				return
			}
			if replies = append(replies, reply); readSpan.End == request.Span.End {
				return
			}
			request.Span.Start = readSpan.End
		}
	})
	return replies, failure
}
