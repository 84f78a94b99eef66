package continuous

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
)

const (
	maxReadCount = 8
	// The cursors share pageBudgetBytes, but a page has between minPageBytes and maxPageBytes.
	pageBudgetBytes, minPageBytes, maxPageBytes = 32 << 20, 32 << 10, 1 << 20
)

// readFunction is clusterclient.Cluster.ReadChanges.
type readFunction func(ctx context.Context, span keyspace.Span, after, through domain.Revision, maxBytes int) (clusterclient.ChangePage, error)

// cursor has read the changes of span through reached. unmerged has those above collector.merged.
type cursor struct {
	span     keyspace.Span
	reached  domain.Revision
	unmerged []domain.KeyValue
	// pageLength is the number of revisions that the last full page has covered, or zero.
	pageLength domain.Revision
}

// pageRead is a call for the changes of a cursor above after and at or below through, with its result.
type pageRead struct {
	after, through domain.Revision
	clusterclient.ChangePage
}

// planReads returns up to maxCount adjacent reads toward target. Each but the last is expected to fit into a page.
func (c *cursor) planReads(target domain.Revision, maxCount int) (reads []pageRead) {
	after, length := c.reached, c.pageLength*3/4
	for ; length > 0 && len(reads) < maxCount-1 && after+c.pageLength < target; after += length {
		reads = append(reads, pageRead{after: after, through: after + length})
	}
	return append(reads, pageRead{after: after, through: target})
}

// collector merges the changes of all shards into revision order.
//
// The spans of its cursors partition the key space, and taken <= merged <= reached for each cursor. A cursor
// reads only while it has less than a page above merged, so the memory is bounded however far the collector lags.
type collector struct {
	read         readFunction
	segmentBytes int
	// maxPageCount is the number of pages that a few cursors may read at once, so that a round trip does not limit a busy shard.
	maxPageCount int
	cursors      []cursor
	// changes has all changes above taken and at or below merged, in revision order.
	taken, merged domain.Revision
	changes       []domain.KeyValue
	hidden        []archive.Interval
}

// collectSegment returns the next changes, at most through target, which the cluster has reached. routing may be stale.
// An error leaves the collector unusable.
func (c *collector) collectSegment(ctx context.Context, routing keyspace.Table, target domain.Revision) (*archive.Segment, error) {
	if !slices.ContainsFunc(c.cursors, func(cursor cursor) bool { return cursor.reached > c.merged }) {
		c.cursors = nil
		for _, route := range routing.Partition(keyspace.Span{}) {
			c.cursors = append(c.cursors, cursor{span: route.Span, reached: c.merged})
		}
	}
	for byteCount := archive.CountBytes(c.changes); c.merged < target && byteCount < c.segmentBytes; {
		if err := c.readPages(ctx, target); err != nil {
			return nil, err
		}
		byteCount += c.mergeChanges()
	}
	segment := &archive.Segment{Header: archive.Header{After: c.taken, Through: c.merged}}
	if count := archive.CountPrefix(c.changes, c.segmentBytes); count < len(c.changes) {
		segment.Through = c.changes[count-1].ModRevision
	}
	// A restore of the last state needs a segment that ends outside all range deletions, however closely they follow each other.
	if visible := archive.FindVisibleRevision(segment.Through, c.hidden); visible > c.taken {
		segment.Through = visible
	}
	segment.Changes, c.changes = splitChanges(c.changes, segment.Through)
	c.taken, segment.Hidden = segment.Through, slices.Clone(c.hidden)
	c.hidden = slices.DeleteFunc(c.hidden, func(interval archive.Interval) bool { return interval.End <= c.taken+1 })
	return segment, nil
}

// splitChanges divides sorted changes after revision. The second part shares no array with the first.
func splitChanges(changes []domain.KeyValue, revision domain.Revision) (through, above []domain.KeyValue) {
	count := sort.Search(len(changes), func(index int) bool { return changes[index].ModRevision > revision })
	return changes[:count], append(above, changes[count:]...)
}

// readPages reads at least one page for each cursor that may read.
func (c *collector) readPages(ctx context.Context, target domain.Revision) error {
	if len(c.cursors) == 0 {
		return errors.New("the routing table is empty")
	}
	pageBytes := min(max(pageBudgetBytes/len(c.cursors), minPageBytes), maxPageBytes)
	var readerIndexes []int
	freeBytes := pageBudgetBytes
	for index, cursor := range c.cursors {
		byteCount := archive.CountBytes(cursor.unmerged)
		if freeBytes -= byteCount; cursor.reached < target && byteCount < pageBytes {
			readerIndexes = append(readerIndexes, index)
		}
	}
	reads := make([][]pageRead, len(c.cursors))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReadCount)
	for _, index := range readerIndexes {
		reads[index] = c.cursors[index].planReads(target, min(c.maxPageCount, freeBytes/pageBytes)/len(readerIndexes))
		for position := range reads[index] {
			group.Go(func() (err error) {
				read := &reads[index][position]
				read.ChangePage, err = c.read(ctx, c.cursors[index].span, read.after, read.through, pageBytes)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, index := range readerIndexes {
		c.addPages(index, reads[index])
	}
	return nil
}

// addPages discards the reads that do not continue the earlier ones. A cursor whose span has several owners is split.
func (c *collector) addPages(index int, reads []pageRead) {
	nextKey := reads[0].NextKey
	if span := c.cursors[index].span; nextKey != "" {
		c.cursors = append(c.cursors, cursor{span: keyspace.Span{Start: nextKey, End: span.End}, reached: c.cursors[index].reached})
		c.cursors[index].span.End = nextKey
	}
	current := &c.cursors[index]
	for _, read := range reads {
		if read.after != current.reached || read.NextKey != nextKey {
			return
		}
		current.reached, current.unmerged = read.Through, append(current.unmerged, read.Changes...)
		if read.Through < read.through {
			current.pageLength = read.Through - read.after
		}
		for _, interval := range read.Hidden {
			if added := (archive.Interval{After: interval.After, End: interval.End}); !slices.Contains(c.hidden, added) {
				c.hidden = append(c.hidden, added)
			}
		}
	}
}

// mergeChanges raises merged to the lowest cursor, and returns the size of the added changes.
func (c *collector) mergeChanges() (byteCount int) {
	c.merged = slices.MinFunc(c.cursors, func(a, b cursor) int { return cmp.Compare(a.reached, b.reached) }).reached
	start := len(c.changes)
	for index := range c.cursors {
		var complete []domain.KeyValue
		complete, c.cursors[index].unmerged = splitChanges(c.cursors[index].unmerged, c.merged)
		c.changes = append(c.changes, complete...)
	}
	slices.SortFunc(c.changes[start:], func(a, b domain.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	return archive.CountBytes(c.changes[start:])
}
