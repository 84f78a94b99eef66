package mvcc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

const plannedKeyCount = 120

// plannedHistory is indexed by revision. It never changes, so readers can check their results during writes.
type plannedHistory []plannedChange

type plannedChange struct {
	domain.Event
	// liveRevisions has the mod revision of each key after the change, or zero.
	liveRevisions [plannedKeyCount]domain.Revision
}

func planHistory(random *rand.Rand, lastRevision domain.Revision) plannedHistory {
	history := make(plannedHistory, lastRevision+1)
	for revision := domain.Revision(1); revision <= lastRevision; revision++ {
		change, index := &history[revision], random.IntN(1+random.IntN(plannedKeyCount))
		change.liveRevisions = history[revision-1].liveRevisions
		change.Previous = history[change.liveRevisions[index]].Current
		change.Current, change.liveRevisions[index] = domain.KeyValue{Key: formatLoadedKey(index), ModRevision: revision}, 0
		if !change.Previous.IsLive() || random.IntN(4) > 0 {
			value := bytes.Repeat([]byte{byte(revision)}, 1+random.IntN(700))
			change.Current, change.liveRevisions[index] = newPut(change.Current.Key, revision, value, change.Previous).KeyValue, revision
		}
	}
	return history
}

// checkReads compares a point read, a page, a count and the last change at revision with the history.
func (h plannedHistory) checkReads(t *testing.T, s *Store, random *rand.Rand, revision domain.Revision) {
	const spanKeyCount = 20
	index := random.IntN(plannedKeyCount)
	if version, err := s.Get(formatLoadedKey(index), revision); !errors.Is(err, ErrCompacted) && assert.NoError(t, err) {
		assert.Equal(t, h[h[revision].liveRevisions[index]].Current, version, "revision %d", revision)
	}

	first := index / spanKeyCount * spanKeyCount
	var expected []domain.KeyValue
	for _, liveRevision := range h[revision].liveRevisions[first:][:spanKeyCount] {
		if liveRevision > 0 {
			expected = append(expected, h[liveRevision].Current)
		}
	}
	span, limit := keyspace.Span{Start: formatLoadedKey(first), End: formatLoadedKey(first + spanKeyCount)}, random.IntN(3)
	page, err := s.Scan(&wire.ScanRequest{Span: span, Revision: revision, Limit: int64(limit), WithCount: true})
	if !errors.Is(err, ErrCompacted) && assert.NoError(t, err) {
		assert.EqualValues(t, len(expected), page.Count, "revision %d", revision)
		assert.ElementsMatch(t, expected[:min(limit, len(expected))], page.KeyValues, "revision %d", revision)
	}

	changes, err := s.ReadChanges(&wire.ChangesRequest{After: revision - 1}, revision)
	if assert.NoError(t, err) && changes.Status != wire.StatusCompacted {
		assert.Equal(t, []domain.Event{h[revision].Event}, changes.Events)
	}
}

// The simulation runs each background job as one step, so it has none of these interleavings.
func TestConcurrentReadsOfHistoryAreExactWhileTheCacheLoadsAndEvicts(t *testing.T) {
	const batchSize, batchesPerStart, startCount, retainedCount = 4, 60, 8, 200
	for _, capacity := range []int64{8 << 10, 64 << 10, 4 << 20} {
		history := planHistory(rand.New(rand.NewPCG(1, uint64(capacity))), batchSize*batchesPerStart*startCount)
		s := newTestStore(t, 8, versioncache.NewCache(capacity, 0))
		var committed atomic.Int64
		commitBatch := func() {
			s.runWriter(func(w *Writer) (err error) {
				for _, change := range history[committed.Load()+1:][:batchSize] {
					err = errors.Join(err, appendValue(w, change.Current.Key, change.Current.ModRevision, change.Current.Value, 0))
				}
				return err
			})
			s.discardStep(domain.Revision(max(committed.Add(batchSize)-retainedCount, 0)), 2*batchSize, 0)
		}
		for range startCount {
			lastRevision := committed.Load() + batchSize*batchesPerStart
			commitBatch()
			var readers sync.WaitGroup
			for seed := range uint64(3) {
				readers.Go(func() {
					for random := rand.New(rand.NewPCG(seed, uint64(lastRevision))); committed.Load() < lastRevision && !t.Failed(); {
						if step := s.TakeCacheStep(); step != nil {
							assert.NoError(t, step())
						}
						s.EvictKey(formatLoadedKey(random.IntN(20 * plannedKeyCount)))
						history.checkReads(t, s.Store, random, domain.Revision(max(committed.Load()-random.Int64N(2)*random.Int64N(retainedCount), 1)))
					}
				})
			}
			for committed.Load() < lastRevision {
				commitBatch()
			}
			readers.Wait()
			s.reopenDatabase()
		}
		s.closeDatabase()
	}
}
