package clusterclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
)

// unreachableTimeout is how long a shard may take for one key before a partial backup skips it.
const unreachableTimeout = 10 * time.Second

// WithShardTimeout returns a context that ends with the cause ErrSpanUnreachable once a working gateway has
// waited for unreachableTimeout.
func (c *Cluster) WithShardTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return c.gateways.WithConnectedTimeout(ctx, unreachableTimeout, ErrSpanUnreachable)
}

// SelectProbeSpan returns the first two possible keys of span. The duration of a whole page would depend on the
// link, and a gateway answers for a single key without its shard if that could be a health check.
func SelectProbeSpan(span keyspace.Span) keyspace.Span {
	return span.Intersect(keyspace.Span{Start: span.Start, End: span.Start + "\x00\x00"})
}

// FindUnreachableSpans returns the spans of the shards that do not answer request.
func (c *Cluster) FindUnreachableSpans(ctx context.Context, request ingest.Request) ([]keyspace.Span, error) {
	var group errgroup.Group
	group.SetLimit(MaxCallCount)
	unreachable := make([][]keyspace.Span, len(c.State.Shards))
	for index, shard := range c.State.Shards {
		spans, probe := keyspace.SubtractSpans(c.State.ListShardSpans(shard.ID), c.ListReplacedSpans(request.Revision)), request
		if len(spans) == 0 {
			continue
		}
		if probe.Span = SelectProbeSpan(spans[0]); c.State.IsDeletingSpan(probe.Span, request.Revision) {
			if c.State.FindShardFill(shard.ID) != nil {
				unreachable[index] = spans // The range deletion waits for the end of the fill.
				continue
			}
			// A read would wait for the range deletion, also on a healthy shard.
			probe = ingest.Request{Operation: ingest.CheckLeader, ID: request.ID, Shard: shard.ID}
		}
		group.Go(func() error {
			probeContext, cancel := c.WithShardTimeout(ctx)
			defer cancel()
			_, err := c.CallGateway(probeContext, probe)
			if errors.Is(err, ErrSpanUnreachable) {
				unreachable[index], err = spans, ctx.Err()
			} else if errors.Is(err, admin.ErrRevisionRefused) {
				return nil // The shard has answered.
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(unreachable...), err
}

// ListReplacedSpans returns the keys whose state at revision a later recovery has given up.
func (c *Cluster) ListReplacedSpans(revision domain.Revision) (spans []keyspace.Span) {
	for _, recovery := range c.State.Recoveries {
		if revision < max(recovery.Revision, recovery.FilledRevision) {
			spans = append(spans, keyspace.SubtractSpans(recovery.Spans, spans)...)
		}
	}
	return spans
}
