package mvcc

import (
	"cmp"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
)

// VerifyRecord returns an error if a record of the database is a version whose key or value fails its checksum.
func VerifyRecord(verifier *payload.Verifier, recordKey, recordValue []byte) error {
	if len(recordKey) == 0 || recordKey[0] != tableVersions {
		return nil
	}
	prefixSize := splitKey(recordKey)
	version, err := decodeSuffix(recordKey[prefixSize:])
	if err = cmp.Or(verifyRecordKey(recordKey), err); err != nil {
		return err
	}
	value, _, err := decodeValue(recordValue)
	if version.Key, version.Value = decodePrefix(recordKey[:prefixSize]), value; err == nil && verifier.IsVersionIntact(&version) {
		return nil
	}
	return fmt.Errorf("%w: revision %d of key %q", payload.ErrAltered, version.ModRevision, version.Key)
}

// EncodeRecordKey returns the key of the database record that holds version.
func EncodeRecordKey(version *domain.KeyValue) []byte { return appendRecordKey(nil, version) }

// EvictKey removes key from the cache, and empties the history, which has no index by key. It is safe on any goroutine.
func (s *Store) EvictKey(key string) {
	s.cache.NewKey(key).EvictKey()
	s.history.DiscardChanges(maxRevision)
}
