// Package shardfill fills the successor of a lost shard from a backup.
package shardfill

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/kubecheck"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// fillCallKeyCount keeps a call with small objects far below the timeout of an attempt.
const fillCallKeyCount = 1024

// FillSource is the part of a backup that belongs to a lost shard.
type FillSource struct {
	ObjectCount int64
	// Digest identifies the objects.
	Digest []byte
	file   *backup.File
	spans  []keyspace.Span
}

// OpenFillSource checks the whole file, and that the cluster can store and serve its objects in the sorted spans.
func OpenFillSource(ctx context.Context, c *clusterclient.Cluster, file *backup.File, spans []keyspace.Span, reporter paging.Reporter) (*FillSource, error) {
	source, digest := &FillSource{file: file, spans: spans}, sha256.New()
	saved, written, sizes := kubecheck.NewFormatSet(c.State.GetLayout()), kubecheck.NewFormatSet(c.State.GetLayout()), clusterclient.SizeCheck{Cluster: c}
	selected := source.selectObjects(paging.ObservePages(file.ReadPages(paging.DecodedValues), func(page []domain.KeyValue) {
		for index := range page {
			saved.AddHeader(&page[index])
		}
	}))
	totals, err := paging.VisitPages(ctx, selected, 1, reporter, "checking", func(ctx context.Context, page []domain.KeyValue) error {
		for _, object := range page {
			if err := ingest.CheckVersion(c.State.GetLayout(), &object); err != nil {
				return err
			}
			digest.Write(codec.Append(nil, &object))
			written.AddObject(&object)
		}
		return sizes.CheckPage(ctx, page, paging.DecodedValues)
	})
	if err == nil {
		err = kubecheck.CheckReadability(ctx, c, file, written, saved, spans)
	}
	if err == nil {
		err = c.Checklist.CheckBeforeWrites(reporter)
	}
	source.ObjectCount, source.Digest = totals.ObjectCount, digest.Sum(nil)
	return source, err
}

func (s *FillSource) selectObjects(source paging.Pages) paging.Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		for page, err := range source {
			page = slices.DeleteFunc(page, func(object domain.KeyValue) bool {
				return !slices.ContainsFunc(s.spans, keyspace.NewKeySpan(object.Key).Overlaps)
			})
			if !yield(page, err) {
				return
			}
		}
	}
}

// FillShard returns nil once the successor of the lost shard holds exactly the objects of source, and accepts
// no others. Until then it may be repeated, also with another source.
func FillShard(ctx context.Context, c *clusterclient.Cluster, shard domain.ShardID, source *FillSource, reporter paging.Reporter) error {
	differences := listDifferences(source.selectObjects(source.file.ReadPages(paging.DecodedValues)), func(yield func(domain.KeyValue, error) bool) {
		for _, span := range source.spans {
			for page, err := range c.ReadObjects(ctx, ingest.Request{Operation: ingest.ReadFilled, ID: c.State.ClusterID, Span: span}) {
				if err != nil {
					yield(domain.KeyValue{}, err)
					return
				}
				for _, object := range page {
					if !yield(object, nil) {
						return
					}
				}
			}
		}
	})
	_, err := paging.VisitPages(ctx, differences, clusterclient.MaxCallCount, reporter, "restoring", func(ctx context.Context, page []domain.KeyValue) error {
		paging.EncodeValues(page)
		return c.SendVersions(ctx, ingest.Request{Operation: ingest.Fill, ID: c.State.ClusterID, Shard: shard}, page)
	})
	if err != nil {
		return err
	}
	if _, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.SealFill, ID: c.State.ClusterID, Shard: shard}); err != nil {
		return err
	}
	_, err = paging.VisitPages(ctx, differences, 1, reporter, "verifying", func(_ context.Context, page []domain.KeyValue) error {
		// An object with a TTL may have expired since its write.
		if index := slices.IndexFunc(page, func(object domain.KeyValue) bool { return object.Deadline == 0 }); index >= 0 {
			return fmt.Errorf("key %q differs from the backup, because another command has written it; "+
				"pass --empty to serve the keys as they are, and correct them with `kshard restore --prefix`", page[index].Key)
		}
		return nil
	})
	return err
}

// listDifferences yields the writes that turn stored into expected, in pages of at most fillCallKeyCount.
// A version that is not live is a deletion. Both inputs are in ascending key order.
func listDifferences(expected paging.Pages, stored iter.Seq2[domain.KeyValue, error]) paging.Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		readStored, stop := iter.Pull2(stored)
		defer stop()
		var writes []domain.KeyValue
		actual, storedErr, hasActual := readStored()
		// deleteBefore takes an empty key for the end of the key space.
		deleteBefore := func(key string) {
			for ; hasActual && storedErr == nil && (key == "" || actual.Key < key); actual, storedErr, hasActual = readStored() {
				writes = append(writes, domain.KeyValue{Key: actual.Key, ModRevision: 1})
			}
		}
		flushWrites := func(err error) bool {
			if err != nil {
				yield(nil, err)
				return false
			}
			for chunk := range slices.Chunk(writes, fillCallKeyCount) {
				if !yield(chunk, nil) {
					return false
				}
			}
			writes = nil
			return true
		}
		for page, err := range expected {
			for _, object := range page {
				deleteBefore(object.Key)
				if actual.Key != object.Key || actual.Lease != object.Lease || !bytes.Equal(actual.Value, object.Value) {
					writes = append(writes, object)
				}
				if actual.Key == object.Key {
					actual, storedErr, hasActual = readStored()
				}
			}
			if !flushWrites(cmp.Or(err, storedErr)) {
				return
			}
		}
		deleteBefore("")
		flushWrites(storedErr)
	}
}

// FinishFill opens the keys of the lost shard to clients.
func FinishFill(ctx context.Context, c *clusterclient.Cluster, shard domain.ShardID) error {
	// After a confirmed seal, a delayed FinishFill cannot open the keys in the middle of a later command's writes.
	if _, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.SealFill, ID: c.State.ClusterID, Shard: shard}); err != nil {
		return err
	}
	_, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.FinishFill, ID: c.State.ClusterID, Shard: shard})
	return err
}
