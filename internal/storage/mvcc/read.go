package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// itemOverhead is the approximate encoded size of a version besides its key and value.
const itemOverhead = 32

// pointOptions are the options of an iterator that only calls seekVersion, which needs no bounds.
var pointOptions = pebble.IterOptions{UseL6Filters: true}

// GetItemSize returns the size that a version counts toward the byte limit of a page or a chunk.
func GetItemSize(version *domain.KeyValue) int {
	return itemOverhead + len(version.Key) + len(version.Value)
}

// getByteLimit interprets the MaxBytes of a request.
func getByteLimit(maxBytes int64) int {
	if maxBytes <= 0 {
		return wire.MaxPageBytes
	}
	return int(min(maxBytes, wire.MaxPageBytes))
}

// GetCached is Get without I/O. It reports false if the cache cannot answer. The Value is immutable.
func (s *Store) GetCached(key string, revision domain.Revision) (domain.KeyValue, bool) {
	version, isFound := s.cache.NewKey(key).GetVersion(revision, true)
	return version, isFound && revision >= s.GetKeyCompactRevision(key)
}

// Get returns key as of revision, or zero if it is absent or deleted. The Value is immutable.
func (s *Store) Get(key string, revision domain.Revision) (result domain.KeyValue, err error) {
	if version, isCached := s.GetCached(key, revision); isCached {
		return version, nil
	}
	epoch, isLatest := s.cache.NewKey(key).BeginFill()
	s.missCount.Add(1)
	iterator, err := s.db.NewIter(&pointOptions)
	if err != nil {
		return result, err
	}
	defer func() {
		if closeErr := iterator.Close(); err == nil {
			err = closeErr
		}
	}()
	if revision < s.GetKeyCompactRevision(key) {
		return result, ErrCompacted
	}
	versions := versionIterator{Iterator: iterator, seekKey: make([]byte, 0, len(key)+2+revisionSize), checksumError: new(error)}
	isFound := isLatest && versions.seekVersion(key, maxRevision)
	if !isLatest || (isFound && versions.getRevision() > revision) {
		isLatest, isFound = false, versions.seekVersion(key, revision)
	}
	if err := versions.Error(); err != nil {
		return result, err
	}
	var version domain.KeyValue
	setValue := func(_ int, value []byte, _ domain.RequestID) {
		if version.Value = value; !isLatest || !s.cache.NewKey(key).FillVersion(&version, epoch) {
			version.Value = bytes.Clone(value)
		}
	}
	if !isFound {
		setValue(0, nil, domain.RequestID{})
	} else if version, err = versions.readMetadata(key); err == nil {
		err = versions.visitValue(setValue)
	}
	if err != nil {
		return result, err
	}
	return version.HideTombstone(), nil
}
