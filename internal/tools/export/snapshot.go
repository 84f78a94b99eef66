package export

import (
	"context"
	"iter"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/leaseid"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// A snapshot is read in sections of sectionKeyCount keys, which is about one page of typical objects.
// One of the clusterclient.MaxCallCount calls remains for the search of the next section.
const sectionKeyCount, maxSectionCount = 1536, clusterclient.MaxCallCount - 1

// ReadSnapshot returns the objects of manifest, with stored values and the TTLs that they had at stateTime.
func ReadSnapshot(ctx context.Context, c *clusterclient.Cluster, manifest backup.Manifest, stateTime time.Time, maxByteRate float64) paging.Pages {
	request := newPageRequest(manifest)
	request.AcceptsNegativeTTLs = c.State.GetFormatVersion() >= codec.Version6
	source := paging.PrefetchSections(ctx, maxSectionCount, func(ctx context.Context, yield func(paging.Opener) bool) {
		for span, err := range splitSnapshot(ctx, c, manifest) {
			section := request
			section.Span = span
			if !yield(func(ctx context.Context) paging.Pages { return readSection(ctx, c, section, stateTime, err) }) {
				return
			}
		}
	})
	return paging.PacePages(ctx, source, maxByteRate)
}

// readSection yields only splitErr, unless that is nil.
func readSection(ctx context.Context, c *clusterclient.Cluster, request ingest.Request, stateTime time.Time, splitErr error) paging.Pages {
	if splitErr != nil {
		return func(yield func([]domain.KeyValue, error) bool) { yield(nil, splitErr) }
	}
	return paging.ObservePages(c.ReadPages(ctx, request), func(page []domain.KeyValue) {
		domain.ShiftDeadlines(page, time.Since(stateTime))
		// The shard's clock may have stood still since stateTime.
		for index := range page {
			leaseid.LimitDeadline(&page[index], 0)
		}
	})
}

// splitSnapshot partitions the keys of manifest into ascending sections. A cluster in an earlier format finds no splits.
func splitSnapshot(ctx context.Context, c *clusterclient.Cluster, manifest backup.Manifest) iter.Seq2[keyspace.Span, error] {
	return func(yield func(keyspace.Span, error) bool) {
		for _, rest := range keyspace.SubtractSpans([]keyspace.Span{{}}, manifest.MissingSpans) {
			for c.State.GetFormatVersion() >= codec.Version6 {
				reply, err := c.CallGateway(ctx, ingest.Request{Operation: ingest.FindSplit, ID: manifest.ClusterID, Span: rest, Revision: manifest.Revision, KeyCount: sectionKeyCount})
				if err == nil && (reply.NextKey <= rest.Start || !rest.ContainsKey(reply.NextKey)) {
					break
				} else if !yield(keyspace.Span{Start: rest.Start, End: reply.NextKey}, err) || err != nil {
					return
				}
				rest.Start = reply.NextKey
			}
			if !yield(rest, nil) {
				return
			}
		}
	}
}
