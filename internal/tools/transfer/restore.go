package transfer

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
)

// Restore loads file into the empty cluster, which then continues above minRevision and above every earlier
// cluster; see cluster.SelectFloor.
func (c *Cluster) Restore(ctx context.Context, file *backup.File, minRevision domain.Revision, reporter Reporter) (Result, error) {
	loaded, err := c.LoadFile(ctx, file, minRevision, reporter)
	if err == nil {
		err = explainInterruption(loaded.FinishWithoutHistory(ctx, loaded.clock.GetRevision()))
	}
	return Result{Totals: loaded.Totals, Revision: file.Manifest.Revision}, err
}

// LoadedFile is an ingest that has stored a backup.
type LoadedFile struct {
	Ingest
	Totals
	clock FloorClock
}

// LoadFile is Restore, but leaves the cluster closed. It changes nothing before it has checked the clocks and the whole file.
func (c *Cluster) LoadFile(ctx context.Context, file *backup.File, minRevision domain.Revision, reporter Reporter) (loaded LoadedFile, err error) {
	if loaded.clock, err = c.StartFloorClock(ctx, file.Manifest.Ceiling, file.Manifest.StartTime, minRevision); err != nil {
		return loaded, err
	}
	if err := c.CheckKeyPrefix(file); err != nil {
		return loaded, fmt.Errorf("%w; create the cluster with the backup's", err)
	}
	var expected setDigest
	objects := prefetchPages(ctx, func(context.Context) pages { return file.ReadPages(backup.StoredValues) })
	begun, err := c.prepareIngest(ctx, observePages(objects, expected.addVersions), reporter)
	if err != nil {
		return loaded, err
	}
	c.UpdateIndexes(ctx, cluster.IndexSettings{}, file.Manifest.Indexes, reporter)
	loaded.Ingest = begun
	if loaded.Totals, err = begun.storeSnapshot(ctx, interleavePages(ctx, file, cap(c.callSlots)), backup.StoredValues, reporter); err == nil {
		err = loaded.clock.WaitForFloor(ctx)
	}
	if err == nil {
		reporter.ReportMessage("verifying the stored keys")
		err = c.verifyStoredVersions(ctx, begun.ID, loaded.clock.floor, &expected)
	}
	return loaded, explainInterruption(err)
}

// interleavePages decodes the pages of a checked file in parallel. In key order, all concurrent calls would wait for one shard.
func interleavePages(ctx context.Context, file *backup.File, sectionCount int) pages {
	return prefetchSections(ctx, maxCallCount/2, func(_ context.Context, yield func(pageOpener) bool) {
		for _, position := range file.InterleavePositions(sectionCount) {
			read := func(yield func([]domain.KeyValue, error) bool) { yield(file.RereadPage(position, backup.StoredValues)) }
			if !yield(func(context.Context) pages { return read }) {
				return
			}
		}
	})
}

// verifyStoredVersions compares the keys and revisions of the ingest id, which are all below floor, with expected.
func (c *Cluster) verifyStoredVersions(ctx context.Context, id uint64, floor domain.Revision, expected *setDigest) error {
	advanced, err := c.callGateway(ctx, ingest.Request{Operation: ingest.Advance, Revision: floor})
	if err != nil {
		return err
	}
	described, err := c.callGateway(ctx, ingest.Request{Operation: ingest.Describe})
	if err != nil {
		return err
	}
	var actual setDigest
	group, ctx := errgroup.WithContext(ctx)
	for _, route := range described.State.Routing.Partition(keyspace.Span{}) {
		group.Go(func() error {
			for page, err := range c.readPages(ctx, ingest.Request{Operation: ingest.ReadStored, ID: id, Span: route.Span, Revision: advanced.Revision, IsKeysOnly: true}) {
				if err != nil {
					return err
				}
				actual.addVersions(page)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return compareDigests(expected, &actual)
}

// CheckKeyPrefix returns an error unless file has the cluster's key layout.
func (c *Cluster) CheckKeyPrefix(file *backup.File) error {
	if file.Manifest.KeyPrefix != c.state.KeyPrefix {
		return fmt.Errorf("the backup has key_prefix %q, but the cluster has %q", file.Manifest.KeyPrefix, c.state.KeyPrefix)
	}
	return nil
}

// prepareIngest checks the cluster and every object of source, which has stored values or none, spreads the
// large types over the shards, and begins an ingest.
func (c *Cluster) prepareIngest(ctx context.Context, source pages, reporter Reporter) (begun Ingest, err error) {
	if err := c.CheckEmpty(ctx); err != nil {
		return begun, err
	}
	sizes, limit := sizeProfile{layout: c.state.GetLayout()}, sizeCheck{cluster: c}
	_, err = visitPages(ctx, source, 1, reporter, "checking", func(ctx context.Context, page []domain.KeyValue) error {
		for index := range page {
			if err := ingest.CheckVersion(sizes.layout, &page[index]); err != nil {
				return err
			}
			sizes.addObject(page[index].Key, backup.StoredValues.GetDecodedLength(&page[index]))
		}
		return limit.checkPage(ctx, page, backup.StoredValues)
	})
	if err == nil {
		err = c.Checklist.checkBeforeWrites(reporter)
	}
	if err != nil {
		return begun, err
	}
	routes := sizes.planRoutes(c.state)
	if c.state.IsIngesting {
		// No span can move until an ingest finishes. Finishing it here would show an empty cluster to any running API server.
		reporter.ReportMessage("replacing an unfinished restore or import")
		if slices.ContainsFunc(routes, func(route keyspace.Route) bool { return len(c.state.ListShardSpans(route.Shard)) == 0 }) {
			reporter.ReportMessage("warning: the added shards get no keys; to use them, stop all API servers, run this command with --abort, and then repeat it")
		}
		return c.beginIngest(ctx)
	}
	if len(routes) > 0 {
		reporter.ReportMessage("assigning %d spans of large types to shards", len(routes))
	}
	for _, route := range routes {
		if _, err := c.callGateway(ctx, ingest.Request{Operation: ingest.MoveSpan, Span: route.Span, Shard: route.Shard}); err != nil {
			return begun, err
		}
	}
	return c.beginIngest(ctx)
}
