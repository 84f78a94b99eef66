package transfer

import (
	"context"
	"iter"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

// A snapshot is read in sections of sectionKeyCount keys, which is about one page of typical objects.
// One of the maxCallCount calls remains for the search of the next section.
const sectionKeyCount, maxSectionCount = 1536, maxCallCount - 1

// ReadSnapshot returns the objects of manifest, with stored values and the TTLs that they had at stateTime.
func (c *Cluster) ReadSnapshot(ctx context.Context, manifest backup.Manifest, stateTime time.Time, maxByteRate float64) backup.Pages {
	request := newPageRequest(manifest)
	request.AcceptsNegativeTTLs = c.state.GetFormatVersion() >= codec.Version6
	source := prefetchSections(ctx, maxSectionCount, func(ctx context.Context, yield func(pageOpener) bool) {
		for span, err := range c.splitSnapshot(ctx, manifest) {
			section := request
			section.Span = span
			if !yield(func(ctx context.Context) pages { return c.readSection(ctx, section, stateTime, err) }) {
				return
			}
		}
	})
	return pacePages(ctx, source, maxByteRate)
}

// readSection yields only splitErr, unless that is nil.
func (c *Cluster) readSection(ctx context.Context, request ingest.Request, stateTime time.Time, splitErr error) pages {
	if splitErr != nil {
		return func(yield func([]domain.KeyValue, error) bool) { yield(nil, splitErr) }
	}
	return observePages(c.readPages(ctx, request), func(page []domain.KeyValue) { domain.ShiftDeadlines(page, time.Since(stateTime)) })
}

// splitSnapshot partitions the keys of manifest into ascending sections. A cluster in an earlier format finds no splits.
func (c *Cluster) splitSnapshot(ctx context.Context, manifest backup.Manifest) iter.Seq2[keyspace.Span, error] {
	return func(yield func(keyspace.Span, error) bool) {
		for _, rest := range keyspace.SubtractSpans([]keyspace.Span{{}}, manifest.MissingSpans) {
			for c.state.GetFormatVersion() >= codec.Version6 {
				reply, err := c.callGateway(ctx, ingest.Request{Operation: ingest.FindSplit, ID: manifest.ClusterID, Span: rest, Revision: manifest.Revision, KeyCount: sectionKeyCount})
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
