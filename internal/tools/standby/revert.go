package standby

import (
	"context"
	"iter"
	"slices"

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
	readState := func(ctx context.Context, span keyspace.Span, revision domain.Revision, isKeysOnly bool) paging.Pages {
		return c.ReadPages(ctx, ingest.Request{Operation: ingest.ReadStoredHistory, ID: r.ingest.ID, Span: span, Revision: fenced.Revision, After: revision, IsKeysOnly: isKeysOnly})
	}
	routes := c.State.Routing.Partition(keyspace.Span{})
	parts := make([][]changedKey, len(routes))
	err = runInParallel(ctx, len(routes), func(ctx context.Context, index int) (err error) {
		span := routes[index].Span
		parts[index], err = listChangedKeys(readState(ctx, span, r.record.Stored.Revision, true), readState(ctx, span, r.record.Limit.Revision, true))
		return err
	})
	if err != nil {
		return 0, err
	}
	changed := slices.Concat(parts...)
	r.Reporter.ReportMessage("warning: no command stores the remaining changes through revision %d; returning %d keys to their state at revision %d, with new resourceVersions",
		r.record.Limit.Revision, len(changed), r.record.Stored.Revision)
	batches := slices.Collect(slices.Chunk(changed, revertBatchLength))
	err = runInParallel(ctx, len(batches), func(ctx context.Context, index int) error {
		versions, err := readFormerVersions(batches[index], func(span keyspace.Span) paging.Pages { return readState(ctx, span, r.record.Stored.Revision, false) })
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

// listChangedKeys returns the keys that only one of two states has, or that differ in their revision, in ascending order.
func listChangedKeys(former, current paging.Pages) (changed []changedKey, err error) {
	pullFormer, stopFormer := iter.Pull(iterateObjects(former, &err))
	defer stopFormer()
	pullCurrent, stopCurrent := iter.Pull(iterateObjects(current, &err))
	defer stopCurrent()
	left, hasLeft := pullFormer()
	right, hasRight := pullCurrent()
	for isPreviousChanged := false; (hasLeft || hasRight) && err == nil; {
		key := right.Key
		if hasLeft && (!hasRight || left.Key < key) {
			key = left.Key
		}
		isInFormer, isInCurrent := hasLeft && left.Key == key, hasRight && right.Key == key
		isChanged := isInFormer != isInCurrent || left.ModRevision != right.ModRevision
		if isChanged {
			changed = append(changed, changedKey{key, isPreviousChanged})
		}
		if isPreviousChanged = isChanged; isInFormer {
			left, hasLeft = pullFormer()
		}
		if isInCurrent {
			right, hasRight = pullCurrent()
		}
	}
	return changed, err
}

// iterateObjects ends at an error of source, which it stores in *failure.
func iterateObjects(source paging.Pages, failure *error) iter.Seq[domain.KeyValue] {
	return func(yield func(domain.KeyValue) bool) {
		for page, err := range source {
			if err != nil {
				*failure = err
				return
			}
			for _, object := range page {
				if !yield(object) {
					return
				}
			}
		}
	}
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
