package transfer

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
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

// unreachableTimeout is how long a shard may take for one key before a partial backup skips it.
const unreachableTimeout = 10 * time.Second

// withShardTimeout returns a context that ends with the cause errSpanUnreachable once a working gateway has
// waited for unreachableTimeout.
func (c *Cluster) withShardTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return c.gateways.WithConnectedTimeout(ctx, unreachableTimeout, errSpanUnreachable)
}

// selectProbeSpan returns the first two possible keys of span. The duration of a whole page would depend on the
// link, and a gateway answers for a single key without its shard if that could be a health check.
func selectProbeSpan(span keyspace.Span) keyspace.Span {
	return span.Intersect(keyspace.Span{Start: span.Start, End: span.Start + "\x00\x00"})
}

// findUnreachableSpans returns the spans of the shards that do not answer request.
func (c *Cluster) findUnreachableSpans(ctx context.Context, request ingest.Request) ([]keyspace.Span, error) {
	var group errgroup.Group
	group.SetLimit(maxCallCount)
	unreachable := make([][]keyspace.Span, len(c.state.Shards))
	for index, shard := range c.state.Shards {
		spans, probe := keyspace.SubtractSpans(c.state.ListShardSpans(shard.ID), c.listReplacedSpans(request.Revision)), request
		if len(spans) == 0 {
			continue
		}
		if probe.Span = selectProbeSpan(spans[0]); c.state.IsDeletingSpan(probe.Span, request.Revision) {
			if c.state.FindShardFill(shard.ID) != nil {
				unreachable[index] = spans // The range deletion waits for the end of the fill.
				continue
			}
			// A read would wait for the range deletion, also on a healthy shard.
			probe = ingest.Request{Operation: ingest.CheckLeader, ID: request.ID, Shard: shard.ID}
		}
		group.Go(func() error {
			probeContext, cancel := c.withShardTimeout(ctx)
			defer cancel()
			_, err := c.callGateway(probeContext, probe)
			if errors.Is(err, errSpanUnreachable) {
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

// listReplacedSpans returns the keys whose state at revision a later recovery has given up.
func (c *Cluster) listReplacedSpans(revision domain.Revision) (spans []keyspace.Span) {
	for _, recovery := range c.state.Recoveries {
		if revision < max(recovery.Revision, recovery.FilledRevision) {
			spans = append(spans, keyspace.SubtractSpans(recovery.Spans, spans)...)
		}
	}
	return spans
}

// ReportMissingSpans names what a partial backup lacks.
func ReportMissingSpans(reporter Reporter, manifest backup.Manifest) {
	if manifest.ClusterID == 0 {
		reporter.ReportMessage("warning: the file is the export of one replica, and lacks all other keys")
		return
	}
	for _, span := range manifest.MissingSpans {
		reporter.ReportMessage("warning: the backup lacks all keys in %v, whose shard was unreachable or had been replaced", span)
	}
}
