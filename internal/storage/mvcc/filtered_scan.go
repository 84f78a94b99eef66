package mvcc

import (
	"errors"

	"github.com/rovana-cloud/kshard/internal/base/cpucache"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/objectindex"
)

const (
	// maxExaminedBytes bounds the decompressed values that one filtered read examines. It admits a full block of pods.
	maxExaminedBytes = 16 << 20
	// Each requirement may need a pass over a value, which therefore counts once for each requirementsPerExamination.
	requirementsPerExamination = 4
	// A batch of candidates ends at maxBatchCount keys, or at maxBatchBytes of stored values.
	maxBatchCount, maxBatchBytes = 1024, 2 << 20
	// maxIndexSeekCount bounds the candidates that one read takes from an index, of which many may not be live.
	maxIndexSeekCount = 8192
	// A reply has at most maxSplitKeyCount split keys, with about maxSplitKeyBytes.
	maxSplitKeyCount, maxSplitKeyBytes = 64, 16 << 10
)

// matchScanner fills a reply with the keys that a hint matches. It takes candidates in key order, and tests their
// values in batches, because separated values are cheaper to read file by file. It copies only the values that match.
type matchScanner struct {
	store    *Store
	versions *versionIterator
	request  *wire.ScanRequest
	reply    *wire.ScanReply

	loader valueLoader
	viewer payload.Viewer
	// batch holds the candidates that are not yet in reply, and batchBytes the stored size of their values.
	batch      []candidate
	batchBytes int
	deferred   []*domain.KeyValue

	remainingBytes, examinedBytes, examinedCount int
}

type candidate struct {
	domain.KeyValue
	// isSkipped is set instead of isMatch for a value beyond maxExaminedBytes.
	isMatch, isSkipped bool
}

// readMatches sets the KeyValues, HasMore, ResumeKey and SplitKeys of the reply.
func (m *matchScanner) readMatches(v *view) error {
	m.remainingBytes = getByteLimit(m.request.MaxBytes)
	cursor, err := objectindex.OpenCursor(v, m.request.Span, m.request.Revision, m.request.Hint)
	if cursor != nil {
		m.store.indexedScanCount.Add(1)
		err = m.addIndexCandidates(cursor)
	} else if err == nil {
		m.store.unindexedScanCount.Add(1)
		err = m.addBlockCandidates()
	}
	if err == nil {
		err = m.finishBatch()
	}
	if m.reply.HasMore = m.reply.ResumeKey != ""; errors.Is(err, errPageComplete) {
		return nil
	}
	return err
}

// addIndexCandidates adds the keys of cursor that are live at the revision.
func (m *matchScanner) addIndexCandidates(cursor *objectindex.Cursor) error {
	for start, seekCount := "", 0; ; seekCount++ {
		key, isFound, err := cursor.SeekKey(start)
		switch {
		case !isFound:
			return err
		case seekCount == maxIndexSeekCount:
			m.reply.ResumeKey = key
			return nil
		case m.versions.seekVersion(key, m.request.Revision) && m.versions.isLive():
			err = m.addCandidate()
		default:
			err = m.versions.Error()
		}
		if start = key + "\x00"; err != nil {
			return err
		}
	}
}

// addBlockCandidates adds every live key of a span within two blocks, or else of its first block.
func (m *matchScanner) addBlockCandidates() error {
	span := m.request.Span
	if span.IsEmpty() {
		return nil
	}
	if boundaries := m.store.summaries.listBoundaries(span); len(boundaries) > 1 {
		span.End, m.reply.ResumeKey, m.reply.SplitKeys = boundaries[0], boundaries[0], boundaries
	}
	keys := newSpanRange(tableVersions, span)
	m.versions.SetBounds(keys.lower, keys.upper)
	for m.versions.First(); m.versions.skipToLive(m.request.Revision); m.versions.NextPrefix() {
		if err := m.addCandidate(); err != nil {
			return err
		}
	}
	return m.versions.Error()
}

// addCandidate takes the current version, which is live and follows all earlier candidates. It returns
// errPageComplete once it has set ResumeKey.
func (m *matchScanner) addCandidate() error {
	version, err := m.versions.readMetadata(m.versions.getUserKey())
	if err != nil {
		return err
	}
	// A page reads at most twice the values that it needs.
	neededCount := max(m.request.Limit-int64(len(m.reply.KeyValues)), int64(m.examinedCount))
	if int64(len(m.batch)) >= min(neededCount, maxBatchCount) || m.batchBytes >= maxBatchBytes {
		if err := m.finishBatch(); err != nil {
			return err
		}
		if m.isFull() || m.examinedBytes >= maxExaminedBytes {
			m.reply.ResumeKey = version.Key
			return errPageComplete
		}
	}
	index := len(m.batch)
	m.batch, m.batchBytes = append(m.batch, candidate{KeyValue: version}), m.batchBytes+len(version.Key)+m.versions.getValueSize()
	if stored, isDeferred := m.loader.batch.AddValue(m.versions.Iterator, index); !isDeferred {
		var value []byte
		value, _, err = decodeValue(stored)
		m.testValue(index, value, domain.RequestID{})
	}
	return err
}

// testCachedValues tests the values that the loader has deferred and the cache has. No such value is empty.
func (m *matchScanner) testCachedValues() {
	m.deferred = m.deferred[:0]
	for index := range m.loader.batch.ListItems() {
		m.deferred = append(m.deferred, &m.batch[index].KeyValue)
	}
	m.store.cache.PeekValues(m.deferred)
	following := m.deferred
	m.loader.batch.RemoveItems(func(index int) (isCached bool) {
		if following = following[1:]; len(following) > 0 && following[0].Value != nil {
			cpucache.PrefetchSlice(following[0].Value)
		}
		value := m.batch[index].Value
		if m.batch[index].Value = nil; value != nil {
			m.testValue(index, value, domain.RequestID{})
		}
		return value != nil
	})
}

func (m *matchScanner) testValue(index int, value []byte, _ domain.RequestID) {
	tested := &m.batch[index]
	// A batch can decompress to twenty times its size. The first candidate ensures progress.
	if tested.isSkipped = m.examinedBytes >= maxExaminedBytes && m.examinedCount+index > 0; tested.isSkipped {
		return
	}
	view := m.viewer.ReadView(tested.Key, value)
	decodedLength, _ := payload.GetDecodedLength(value) // A damaged value matches, and the caller verifies it.
	m.examinedBytes += len(tested.Key) + decodedLength*max(len(m.request.Hint.Requirements)/requirementsPerExamination, 1)
	if tested.isMatch = m.request.Hint.MatchView(&view); tested.isMatch && !m.request.KeysOnly {
		tested.Value = m.loader.values.copyBytes(value)
	}
}

func (m *matchScanner) isFull() bool {
	return int64(len(m.reply.KeyValues)) >= m.request.Limit || m.remainingBytes <= 0
}

// finishBatch moves the matches of the batch to the reply. It returns errPageComplete if one does not fit or was skipped.
func (m *matchScanner) finishBatch() error {
	m.testCachedValues()
	if err := m.loader.visitValues(m.testValue); err != nil {
		return err
	}
	for index := range m.batch {
		if tested := &m.batch[index]; tested.isSkipped || tested.isMatch && m.isFull() {
			m.reply.ResumeKey = tested.Key
			return errPageComplete
		} else if tested.isMatch {
			m.reply.KeyValues, m.remainingBytes = append(m.reply.KeyValues, tested.KeyValue), m.remainingBytes-GetItemSize(&tested.KeyValue)
		}
	}
	m.batch, m.batchBytes, m.examinedCount = m.batch[:0], 0, m.examinedCount+len(m.batch)
	return nil
}

// listBoundaries returns the first starts of blocks that are within span and above its start.
func (s *blockSummaries) listBoundaries(span keyspace.Span) (boundaries []string) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	low, high := s.findBoundaries(keyspace.Span{Start: span.Start + "\x00", End: span.End})
	for index, byteCount := low, 0; index < min(high, low+maxSplitKeyCount) && (byteCount < maxSplitKeyBytes || index < low+2); index++ {
		boundaries, byteCount = append(boundaries, s.list[index].start), byteCount+len(s.list[index].start)
	}
	return boundaries
}
