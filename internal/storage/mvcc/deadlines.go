package mvcc

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const (
	// bucketShift groups deadlines into buckets of 268 ms. Within a bucket the index is in key
	// order, so Clear needs one range deletion per bucket rather than one deletion per key.
	bucketShift   = 28
	bucketKeySize = 9
)

func getBucket(deadline time.Duration) uint64 { return uint64(max(deadline, 0)) >> bucketShift }

func appendDeadlineKey(buffer []byte, bucket uint64, key string) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, tableDeadlines), bucket), key...)
}

// expiryCursor lets ListExpired start after the deletions that earlier expiries left in the index.
type expiryCursor struct {
	mutex sync.Mutex
	// position is at or below the first record of the index. Empty means the start of the table.
	position string
	// scannedBucket is the highest bucket that a scan has read.
	scannedBucket uint64
	// generation counts the insertions that a running scan may have missed.
	generation uint64
}

func (c *expiryCursor) beginScan(bucket uint64) (position string, generation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scannedBucket = max(c.scannedBucket, bucket)
	return max(c.position, string([]byte{tableDeadlines})), c.generation
}

func (c *expiryCursor) advancePosition(position []byte, generation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if generation == c.generation {
		c.position = max(c.position, string(position))
	}
}

// noteInsertion must follow the commit of a record in bucket.
func (c *expiryCursor) noteInsertion(bucket uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if bucket <= c.scannedBucket {
		c.generation++
		c.position = min(c.position, string(appendDeadlineKey(nil, bucket, "")))
	}
}

// HasDeadlines reports whether any live key has a TTL. It does no I/O.
func (s *Store) HasDeadlines() bool { return s.hasDeadlines.Load() }

// ListExpired returns the Key and ModRevision of up to limit eligible live keys whose Deadline is
// at or below elapsed, approximately oldest first.
func (s *Store) ListExpired(elapsed time.Duration, limit int, isEligible func(key string) bool) (expired []domain.KeyValue, err error) {
	if limit <= 0 {
		return nil, nil
	}
	err = s.VisitExpired(elapsed, func(version domain.KeyValue) bool {
		if isEligible(version.Key) {
			expired = append(expired, version)
		}
		return len(expired) < limit
	})
	return expired, err
}

// VisitExpired calls visit with the keys of ListExpired, until it returns false.
func (s *Store) VisitExpired(elapsed time.Duration, visit func(domain.KeyValue) bool) (err error) {
	position, generation := s.expiry.beginScan(getBucket(elapsed))
	keys := keyRange{[]byte(position), appendDeadlineKey(nil, getBucket(elapsed)+1, "")}
	if position >= string(keys.upper) {
		return nil
	}
	v := view{db: s.db}
	defer v.close(&err)
	isEmpty := true
	err = v.visitRecords(keys, func(indexKey, value []byte) (bool, error) {
		if isEmpty {
			isEmpty = false
			s.expiry.advancePosition(indexKey, generation)
		}
		fields := decoder{data: value}
		deadline, revision := time.Duration(fields.readUnsigned()), fields.readRevision()
		if fields.err != nil || len(indexKey) < bucketKeySize {
			return false, errCorrupt
		}
		return deadline > elapsed || visit(domain.KeyValue{Key: string(indexKey[bucketKeySize:]), ModRevision: revision}), nil
	})
	if isEmpty && err == nil {
		s.expiry.advancePosition(keys.upper, generation)
	}
	return err
}

// deadlineWriter is the part of a Writer that changes the deadline index.
type deadlineWriter struct {
	*storeChange
	// lowestBucket is that of the earliest added deadline, or math.MaxUint64.
	lowestBucket uint64
}

// indexDeadline replaces the index record of previous with that of version.
func (w *deadlineWriter) indexDeadline(version, previous *domain.KeyValue) {
	bucket := getBucket(version.Deadline)
	if previous.Deadline != 0 && (version.Deadline == 0 || getBucket(previous.Deadline) != bucket) {
		w.key = appendDeadlineKey(w.key[:0], getBucket(previous.Deadline), version.Key)
		w.batch.Delete(w.key)
	}
	if version.Deadline != 0 {
		w.key = appendDeadlineKey(w.key[:0], bucket, version.Key)
		w.value = appendUnsigned(appendUnsigned(w.value[:0], version.Deadline), version.ModRevision)
		w.batch.Set(w.key, w.value)
		w.lowestBucket = min(w.lowestBucket, bucket)
	}
}

// clearDeadlines deletes the index records of span, whose blocks must have been cleared.
func (w *deadlineWriter) clearDeadlines(span keyspace.Span) error {
	// An hour of deadlines has 13,000 buckets, so indexing a few blocks again is much faster.
	const maxRebuiltBlockCount = 4
	var remaining []keyspace.Span
	for index, b := range w.store.blocks.list {
		if b.deadlineCount > 0 {
			remaining = append(remaining, w.store.blocks.getSpan(index))
		}
	}
	if len(remaining) > maxRebuiltBlockCount {
		return w.clearBuckets(span)
	}
	w.deleteRange(newTableRange(tableDeadlines))
	for _, kept := range remaining {
		if err := w.indexSpanDeadlines(kept); err != nil {
			return err
		}
	}
	return nil
}

// indexSpanDeadlines adds the index records of the stored keys of span.
func (w *deadlineWriter) indexSpanDeadlines(span keyspace.Span) error {
	versions, err := w.view.openVersions(newSpanRange(tableVersions, span))
	if err != nil {
		return err
	}
	for versions.First(); versions.skipToLive(maxRevision); versions.NextPrefix() {
		version, err := versions.readMetadata(versions.getUserKey())
		if err != nil {
			return err
		}
		w.indexDeadline(&version, &domain.KeyValue{})
	}
	return versions.Error()
}

// clearBuckets deletes the index records of span from each bucket.
func (w *deadlineWriter) clearBuckets(span keyspace.Span) error {
	// Range deletions slow all readers, so a few records get point deletions.
	const maxPointDeletionCount = 8
	iterator, err := w.view.openIterator(newTableRange(tableDeadlines))
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; {
		bucket := uint64(decodeRevision(iterator.Key()[1:]))
		nextBucket := appendDeadlineKey(nil, bucket+1, "")
		upper := nextBucket
		if span.End != "" {
			upper = appendDeadlineKey(nil, bucket, span.End)
		}
		iterator.SeekGE(appendDeadlineKey(nil, bucket, span.Start))
		for count := 0; iterator.Valid() && string(iterator.Key()) < string(upper); count++ {
			if count == maxPointDeletionCount {
				w.deleteRange(keyRange{iterator.Key(), upper})
				break
			}
			w.batch.Delete(iterator.Key())
			iterator.Next()
		}
		isValid = iterator.Error() == nil && iterator.SeekGE(nextBucket)
	}
	return iterator.Error()
}
