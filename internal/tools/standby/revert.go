package standby

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// revertBatchLength is the number of keys whose values one goroutine holds.
const revertBatchLength = 128

// changedKey has different versions at Stored and at Limit.
type changedKey struct {
	key string
	// followsChangedKey is true if the preceding key of the two states has changed too, so that one read covers both.
	followsChangedKey bool
}

// revertChanges gives each key that has changed above Stored its former content, as a new version above RevertRevision.
// It returns the last of those revisions. The fence makes the states at Stored and Limit final, so every command stores the same versions.
func (r *replayer) revertChanges(ctx context.Context) (domain.Revision, error) {
	c := r.ingest.Cluster
	if err := r.discardHistoryIfDue(ctx); err != nil {
		return 0, err
	}
	fenced, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.Fence, ID: r.ingest.ID, Revision: r.record.Limit.Revision})
	if err != nil {
		return 0, err
	}
	routes := c.State.Routing.Partition(keyspace.Span{})
	parts := make([][]changedKey, len(routes))
	err = runInParallel(ctx, len(routes), func(ctx context.Context, index int) error {
		readKeys := func(revision domain.Revision) paging.Pages {
			return r.readState(ctx, fenced.Revision, routes[index].Span, revision, true)
		}
		return compareStates(readKeys(r.record.Stored.Revision), readKeys(r.record.Limit.Revision), func(change domain.KeyValue, followsChange bool) error {
			parts[index] = append(parts[index], changedKey{strings.Clone(change.Key), followsChange})
			return nil
		})
	})
	if err != nil {
		return 0, err
	}
	changed := slices.Concat(parts...)
	r.Reporter.ReportMessage("warning: no command stores the remaining changes through revision %d; returning %d keys to their state at revision %d, with new resourceVersions",
		r.record.Limit.Revision, len(changed), r.record.Stored.Revision)
	batches := slices.Collect(slices.Chunk(changed, revertBatchLength))
	err = runInParallel(ctx, len(batches), func(ctx context.Context, index int) error {
		versions, err := readFormerVersions(batches[index], func(span keyspace.Span) paging.Pages {
			return r.readState(ctx, fenced.Revision, span, r.record.Stored.Revision, false)
		})
		if err != nil {
			return err
		}
		for offset := range versions {
			versions[offset].ModRevision = r.record.RevertRevision + domain.Revision(index*revertBatchLength+offset+1)
		}
		return r.ingest.StoreChanges(ctx, versions, paging.StoredValues)
	})
	return r.record.RevertRevision + domain.Revision(len(changed)), err
}

func runInParallel(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(clusterclient.MaxCallCount)
	for index := range count {
		group.Go(func() error { return run(ctx, index) })
	}
	return group.Wait()
}

// readFormerVersions returns the version of each key that readSpan has, or else a tombstone.
func readFormerVersions(keys []changedKey, readSpan func(keyspace.Span) paging.Pages) (versions []domain.KeyValue, err error) {
	var spans []keyspace.Span
	for index, changed := range keys {
		if span := keyspace.NewKeySpan(changed.key); index > 0 && changed.followsChangedKey {
			spans[len(spans)-1].End = span.End
		} else {
			spans = append(spans, span)
		}
	}
	objects := map[string]domain.KeyValue{}
	for _, span := range spans {
		for object := range iterateObjects(readSpan(span), &err) {
			objects[object.Key] = object
		}
		if err != nil {
			return nil, err
		}
	}
	for _, changed := range keys {
		version := objects[changed.key]
		version.Key = changed.key
		versions = append(versions, version)
	}
	return versions, nil
}
