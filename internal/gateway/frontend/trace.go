package frontend

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/traffic"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// callTrace describes a read, a write or a list for the traffic sample and the log of slow requests.
type callTrace struct {
	// key is empty for any other call, which is not traced. For a list, it is the enclosing namespace or type.
	key    string
	counts traffic.Counts
	// clientName is a copy, because the stream's memory is in the cache of the worker's core.
	clientName string
	// queueDelay is the wait for the loop from receiveTime on. For a large request, it includes the wait
	// for memory and the upload.
	receiveTime time.Duration
	queueDelay  time.Duration
	// listSpan is nil unless the call is a list. firstChunkTime is zero until that has a chunk.
	listSpan       *keyspace.Span
	firstChunkTime time.Duration
	// writeStages is nil unless a shard has answered a write.
	writeStages *wire.WriteStages
}

// finishTrace records a call that has ended at now with the status err.
func (c *call) finishTrace(now time.Duration, err error) {
	f := c.frontend
	if c.trace.key == "" {
		return
	}
	c.recordTraffic(now, c.trace.counts)
	duration, threshold := c.trace.queueDelay+now-c.startTime, f.options.SlowRequestThreshold
	if threshold == 0 || duration < threshold {
		return
	}
	omittedCount, isAdmitted := f.diagnostics.slowCalls.admitLine(now)
	if isAdmitted {
		f.diagnostics.newClientLogger(c.stream).Warn("slow request", "operation", c.origin.method, "key", c.trace.key, "shards", c.listShards(),
			"code", status.Code(err).String(), "duration", duration, slog.Group("stage", c.listStages(now)...), "omitted_lines", omittedCount)
	}
}

func (c *call) listShards() (shards []domain.ShardID) {
	state, span := c.frontend.getState(), keyspace.NewKeySpan(c.trace.key)
	if len(state.Routing) == 0 || (c.trace.listSpan == nil && state.GetLayout().IsProbeKey(c.trace.key)) {
		return nil
	}
	for _, route := range state.Routing.Partition(*cmp.Or(c.trace.listSpan, &span)) {
		shards = append(shards, route.Shard)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// listStages returns names and durations, which add up to the call's duration.
func (c *call) listStages(now time.Duration) []any {
	stages := []any{"gateway_queue", c.trace.queueDelay}
	switch write := c.trace.writeStages; {
	case c.trace.listSpan != nil:
		firstChunkTime := cmp.Or(c.trace.firstChunkTime, now)
		return append(stages, "first_chunk", firstChunkTime-c.startTime, "transfer", now-firstChunkTime)
	case write != nil:
		return append(stages, "network_and_retries", now-c.startTime-write.Queue-write.Sequencer-write.Commit,
			"leader_queue", write.Queue, "sequencer", write.Sequencer, "commit", write.Commit)
	default:
		return append(stages, "shard_and_sequencer", now-c.startTime)
	}
}
