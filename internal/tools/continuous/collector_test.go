package continuous

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
)

// fakeShards answers each read with a random part of the span and of the revisions, as moves and page limits do.
type fakeShards struct {
	mutex   sync.Mutex
	random  *rand.Rand
	changes []domain.KeyValue
	hidden  wire.HiddenInterval
}

func (s *fakeShards) readChanges(_ context.Context, span keyspace.Span, after, through domain.Revision, maxBytes int) (page clusterclient.ChangePage, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if boundary := fmt.Sprint(s.random.IntN(30)); boundary > span.Start && span.ContainsKey(boundary) && s.random.IntN(4) == 0 {
		span.End, page.NextKey = boundary, boundary
	}
	page.Through = min(through, after+1+domain.Revision(s.random.IntN(3000)))
	for _, change := range s.changes {
		if change.ModRevision > after && change.ModRevision <= page.Through && span.ContainsKey(change.Key) {
			if page.Changes, maxBytes = append(page.Changes, change), maxBytes-archive.GetByteCount(&change); maxBytes <= 0 {
				page.Through = change.ModRevision
			}
		}
	}
	if span.ContainsKey("1") && s.hidden.After < page.Through && s.hidden.End > after+1 {
		page.Hidden = []wire.HiddenInterval{{After: s.hidden.After, End: min(s.hidden.End, page.Through+1)}}
	}
	return page, nil
}

func TestCollectorReturnsEachChangeOnceInOrderWithBoundedMemory(t *testing.T) {
	const segmentBytes, lastRevision = 1 << 20, 6000
	value, routing := make([]byte, 100<<10), keyspace.Table{{Shard: 1}, {Span: keyspace.Span{Start: "2"}, Shard: 2}}
	routing[0].End = "2"
	for seed := range uint64(40) {
		maxPageCount := int(seed/20) * maxReadCount
		random := rand.New(rand.NewPCG(seed, 0))
		shards := &fakeShards{random: rand.New(rand.NewPCG(seed, 1)), hidden: wire.HiddenInterval{After: 2000, End: 2300}}
		for revision := domain.Revision(2); revision <= lastRevision; revision += domain.Revision(1 + random.IntN(3)) {
			shards.changes = append(shards.changes, domain.KeyValue{Key: fmt.Sprint(random.IntN(1 + random.IntN(30))), ModRevision: revision, Value: value[:random.IntN(len(value))]})
		}
		c := &collector{read: shards.readChanges, segmentBytes: segmentBytes, maxPageCount: maxPageCount, taken: 1, merged: 1}
		var collected []domain.KeyValue
		for through, target := domain.Revision(1), domain.Revision(1); through < lastRevision; {
			target = min(target+domain.Revision(random.IntN(200)), lastRevision)
			segment, err := c.collectSegment(t.Context(), routing, target)
			require.NoError(t, err)
			require.Equal(t, through, segment.After)
			through, collected = segment.Through, append(collected, segment.Changes...)
			require.LessOrEqual(t, through, target)
			require.Equal(t, slices.IndexFunc(append(shards.changes, domain.KeyValue{ModRevision: lastRevision + 1}), func(change domain.KeyValue) bool { return change.ModRevision > through }), len(collected))
			require.Equal(t, through <= 2000 || through >= 2300, segment.IsRestorable(), "revision %d", through)
			require.Less(t, archive.CountBytes(segment.Changes), segmentBytes+2*len(value))
			require.Less(t, archive.CountBytes(c.changes), segmentBytes+len(c.cursors)*(3+maxPageCount)*maxPageBytes)
		}
		require.True(t, slices.EqualFunc(shards.changes, collected, func(a, b domain.KeyValue) bool { return a.Key == b.Key && a.ModRevision == b.ModRevision }))
	}
}

func TestBusyShardReadsSeveralPagesInEachRoundTrip(t *testing.T) {
	const pageLength, pageCount = 100, 200
	read := func(_ context.Context, _ keyspace.Span, after, through domain.Revision, _ int) (clusterclient.ChangePage, error) {
		return clusterclient.ChangePage{Through: min(through, after+pageLength)}, nil
	}
	c, roundTripCount := &collector{read: read, maxPageCount: maxReadCount, cursors: []cursor{{}}}, 0
	for ; c.cursors[0].reached < pageLength*pageCount; roundTripCount++ {
		require.NoError(t, c.readPages(t.Context(), pageLength*pageCount))
	}
	require.Less(t, roundTripCount, pageCount/5)
}
