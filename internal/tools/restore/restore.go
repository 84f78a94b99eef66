// Package restore stores objects with their original revisions in an empty cluster, which then continues above all
// earlier clusters. A restore, an import and a standby are each one such ingest.
package restore

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// LoadCluster loads file into the empty cluster, which then continues above minRevision and above every earlier
// cluster; see cluster.SelectFloor.
func LoadCluster(ctx context.Context, c *clusterclient.Cluster, file *backup.File, minRevision domain.Revision, reporter paging.Reporter) (paging.Result, error) {
	loaded, err := LoadFile(ctx, c, file, minRevision, reporter)
	if err == nil {
		err = ExplainInterruption(loaded.FinishWithoutHistory(ctx, loaded.clock.GetRevision()))
	}
	return paging.Result{Totals: loaded.Totals, Revision: file.Manifest.Revision}, err
}

// LoadedFile is an ingest that has stored a backup.
type LoadedFile struct {
	Ingest
	paging.Totals
	clock FloorClock
}

// LoadFile is LoadCluster, but leaves the cluster closed. It changes nothing before it has checked the clocks and the whole file.
func LoadFile(ctx context.Context, c *clusterclient.Cluster, file *backup.File, minRevision domain.Revision, reporter paging.Reporter) (loaded LoadedFile, err error) {
	if loaded.clock, err = StartFloorClock(ctx, c, file.Manifest.Ceiling, file.Manifest.StartTime, minRevision); err != nil {
		return loaded, err
	}
	if err := c.CheckKeyPrefix(file); err != nil {
		return loaded, fmt.Errorf("%w; create the cluster with the backup's", err)
	}
	var expected paging.SetDigest
	objects := paging.PrefetchPages(ctx, func(context.Context) paging.Pages { return file.ReadPages(paging.StoredValues) })
	begun, err := PrepareIngest(ctx, c, paging.ObservePages(objects, expected.AddVersions), reporter)
	if err != nil {
		return loaded, err
	}
	UpdateIndexes(ctx, c, cluster.IndexSettings{}, file.Manifest.Indexes, reporter)
	loaded.Ingest = begun
	if loaded.Totals, err = begun.StoreSnapshot(ctx, interleavePages(ctx, file, c.GetCopyCallCount()), paging.StoredValues, reporter); err == nil {
		err = loaded.clock.WaitForFloor(ctx)
	}
	if err == nil {
		reporter.ReportMessage("verifying the stored keys")
		err = begun.VerifyVersions(ctx, loaded.clock.Floor, &expected)
	}
	return loaded, ExplainInterruption(err)
}

// interleavePages decodes the pages of a checked file in parallel. In key order, all concurrent calls would wait for one shard.
func interleavePages(ctx context.Context, file *backup.File, sectionCount int) paging.Pages {
	return paging.PrefetchSections(ctx, clusterclient.MaxCallCount/2, func(_ context.Context, yield func(paging.Opener) bool) {
		for _, position := range file.InterleavePositions(sectionCount) {
			read := func(yield func([]domain.KeyValue, error) bool) { yield(file.RereadPage(position, paging.StoredValues)) }
			if !yield(func(context.Context) paging.Pages { return read }) {
				return
			}
		}
	})
}

// VerifyVersions compares the stored keys and their revisions, which are all at or below floor, with expected.
func (i Ingest) VerifyVersions(ctx context.Context, floor domain.Revision, expected *paging.SetDigest) error {
	c := i.Cluster
	advanced, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.Advance, Revision: floor})
	if err != nil {
		return err
	}
	described, err := c.Describe(ctx)
	if err != nil {
		return err
	}
	var actual paging.SetDigest
	group, ctx := errgroup.WithContext(ctx)
	for _, route := range described.State.Routing.Partition(keyspace.Span{}) {
		group.Go(func() error {
			for page, err := range c.ReadPages(ctx, ingest.Request{Operation: ingest.ReadStored, ID: i.ID, Span: route.Span, Revision: advanced.Revision, IsKeysOnly: true}) {
				if err != nil {
					return err
				}
				actual.AddVersions(page)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return paging.CompareDigests(expected, &actual)
}

// PrepareIngest checks the cluster and every object of source, which has stored values or none, spreads the
// large types over the shards, and begins an ingest.
func PrepareIngest(ctx context.Context, c *clusterclient.Cluster, source paging.Pages, reporter paging.Reporter) (begun Ingest, err error) {
	if err := CheckEmpty(ctx, c); err != nil {
		return begun, err
	}
	sizes, limit := sizeProfile{layout: c.State.GetLayout()}, clusterclient.SizeCheck{Cluster: c}
	_, err = paging.VisitPages(ctx, source, 1, reporter, "checking", func(ctx context.Context, page []domain.KeyValue) error {
		for index := range page {
			if err := ingest.CheckVersion(sizes.layout, &page[index]); err != nil {
				return err
			}
			sizes.addObject(page[index].Key, paging.StoredValues.GetDecodedLength(&page[index]))
		}
		return limit.CheckPage(ctx, page, paging.StoredValues)
	})
	if err == nil {
		err = c.Checklist.CheckBeforeWrites(reporter)
	}
	if err != nil {
		return begun, err
	}
	routes := sizes.planRoutes(c.State)
	if c.State.IsIngesting {
		// No span can move until an ingest finishes. Finishing it here would show an empty cluster to any running API server.
		reporter.ReportMessage("replacing an unfinished restore or import")
		if slices.ContainsFunc(routes, func(route keyspace.Route) bool { return len(c.State.ListShardSpans(route.Shard)) == 0 }) {
			reporter.ReportMessage("warning: the added shards get no keys; to use them, stop all API servers, run this command with --abort, and then repeat it")
		}
		return beginIngest(ctx, c)
	}
	if len(routes) > 0 {
		reporter.ReportMessage("assigning %d spans of large types to shards", len(routes))
	}
	for _, route := range routes {
		if _, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.MoveSpan, Span: route.Span, Shard: route.Shard}); err != nil {
			return begun, err
		}
	}
	return beginIngest(ctx, c)
}
