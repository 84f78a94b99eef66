package transfer

import (
	"context"
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/backup"
	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/ingest"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	// revisionJump exceeds what the backup's cluster can have issued since the backup: it lasts
	// 45 days at 35,000 writes per second, each of which takes 8 revisions.
	revisionJump wire.Revision = 1 << 40
	// revisionsPerMicrosecond is the consumption at 250,000 writes per second. The supported range
	// lasts 71 years from revisionEpoch.
	revisionsPerMicrosecond = 2
)

var revisionEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// computeRevisionFloor returns the revision above which a restored cluster continues. The term that
// grows with time keeps it above clusters that were restored earlier from this or any other backup.
func computeRevisionFloor(manifest backup.Manifest, now time.Time) wire.Revision {
	return max(manifest.Ceiling+revisionJump, wire.Revision(now.Sub(revisionEpoch).Microseconds()*revisionsPerMicrosecond))
}

// Restore loads file into the empty cluster, which then continues above minRevision and above
// every revision of the backup's cluster. It changes nothing before it has checked the whole file.
func (c *Cluster) Restore(ctx context.Context, file *File, minRevision wire.Revision, reporter Reporter) (Result, error) {
	result, floor := Result{Revision: file.Manifest.Revision}, max(minRevision, computeRevisionFloor(file.Manifest, time.Now()))
	if floor > cluster.MaxRevision/2 || file.Manifest.Ceiling > cluster.MaxRevision/2 {
		return result, fmt.Errorf("the cluster would continue at revision %d, above the limit %d; check --min-revision and this machine's clock", floor, cluster.MaxRevision/2)
	}
	if file.Manifest.KeyPrefix != c.state.KeyPrefix {
		return result, fmt.Errorf("the backup has key_prefix %q, but the cluster has %q; create the cluster with the backup's", file.Manifest.KeyPrefix, c.state.KeyPrefix)
	}
	id, err := c.prepareIngest(ctx, file.readPages(), reporter)
	if err != nil {
		return result, err
	}
	if result.Totals, err = c.storeSnapshot(ctx, id, file.interleavePages(), reporter); err == nil {
		_, err = c.callGateway(ctx, ingest.Request{Operation: ingest.Finish, ID: id, Revision: floor, HistoryFloor: -1})
	}
	return result, explainInterruption(err)
}

// prepareIngest checks the cluster and every object of source, spreads the large types over the
// shards, and begins an ingest.
func (c *Cluster) prepareIngest(ctx context.Context, source pages, reporter Reporter) (id uint64, err error) {
	if err := c.checkEmpty(ctx); err != nil {
		return 0, err
	}
	sizes := sizeProfile{layout: c.state.GetLayout()}
	_, err = visitPages(ctx, source, 1, reporter, "checking", func(_ context.Context, page []wire.KeyValue) error {
		for index := range page {
			if err := ingest.CheckVersion(sizes.layout, &page[index]); err != nil {
				return err
			}
			sizes.addObject(page[index].Key, len(page[index].Value))
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	if c.state.IsIngesting {
		// The earlier attempt has spread the types, and no span can move until an ingest finishes.
		reporter.ReportMessage("replacing an unfinished restore or import")
		return c.beginIngest(ctx)
	}
	routes := sizes.planRoutes(c.state)
	if len(routes) > 0 {
		reporter.ReportMessage("assigning %d spans of large types to shards", len(routes))
	}
	for _, route := range routes {
		if _, err := c.callGateway(ctx, ingest.Request{Operation: ingest.MoveSpan, Span: route.Span, Shard: route.Shard}); err != nil {
			return 0, err
		}
	}
	return c.beginIngest(ctx)
}

// storeSnapshot stores pages concurrently, which is safe because each key occurs once.
func (c *Cluster) storeSnapshot(ctx context.Context, id uint64, source pages, reporter Reporter) (Totals, error) {
	return visitPages(ctx, source, maxCallCount, reporter, "copying", func(ctx context.Context, page []wire.KeyValue) error {
		return c.storeVersions(ctx, id, page)
	})
}
