package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// requestSize is the size of the request ID that precedes the value of a version.
const requestSize = 16

// appendSeekKey appends the position of key's newest version at or below revision.
func appendSeekKey(buffer []byte, key string, revision domain.Revision) []byte {
	return appendRevision(appendPrefix(buffer, tableVersions, key), ^revision)
}

// appendRecordKey appends the Pebble key of version.
func appendRecordKey(buffer []byte, version *domain.KeyValue) []byte {
	start := len(buffer)
	if buffer = appendSuffix(appendPrefix(buffer, tableVersions, version.Key), version); !version.HasKeyChecksum {
		return buffer
	}
	return binary.BigEndian.AppendUint32(buffer, computeKeyChecksum(buffer[start:]))
}

// appendSuffix appends the part of a version's Pebble key between the user key and the checksum. It holds all
// metadata, so that compares, counts and block splits never read a separated value.
func appendSuffix(buffer []byte, version *domain.KeyValue) []byte {
	buffer = appendRevision(buffer, ^version.ModRevision)
	if !version.IsLive() {
		return buffer
	}
	buffer = appendUnsigned(buffer, version.ModRevision-version.CreateRevision)
	buffer = appendUnsigned(buffer, version.Version)
	buffer = appendUnsigned(buffer, version.Lease)
	return appendUnsigned(buffer, version.Deadline)
}

// decodeSuffix returns a version without Key and Value.
func decodeSuffix(suffix []byte) (domain.KeyValue, error) {
	if len(suffix) < revisionSize {
		return domain.KeyValue{}, errCorrupt
	}
	version := domain.KeyValue{ModRevision: ^decodeRevision(suffix)}
	suffix, version.HasKeyChecksum = trimKeyChecksum(suffix)
	fields := decoder{data: suffix[revisionSize:]}
	if fields.hasMore() {
		version.CreateRevision = version.ModRevision - fields.readRevision()
		version.Version = fields.readUnsigned()
		version.Lease = fields.readUnsigned()
		version.Deadline = time.Duration(fields.readUnsigned())
	}
	if fields.hasMore() || fields.err != nil {
		return version, errCorruptKey
	}
	return version, nil
}

// versionIterator reads the versions table: user keys ascending, revisions descending.
// Its accessors require a valid position.
type versionIterator struct {
	*engine.Iterator
	seekKey []byte
	// checksumError receives the first failure of verifyRecordKey. The iterators of a view share it.
	checksumError *error
}

// getSuffix verifies the current key.
func (i *versionIterator) getSuffix() []byte {
	key := i.Key()
	if *i.checksumError == nil {
		*i.checksumError = verifyRecordKey(key)
	}
	return key[splitKey(key):]
}

// Error includes an altered key that any accessor has read.
func (i *versionIterator) Error() error { return cmp.Or(*i.checksumError, i.Iterator.Error()) }

func isLiveSuffix(suffix []byte) bool {
	metadata, _ := trimKeyChecksum(suffix)
	return len(metadata) > revisionSize
}

func (i *versionIterator) getRevision() domain.Revision { return ^decodeRevision(i.getSuffix()) }

func (i *versionIterator) isLive() bool { return isLiveSuffix(i.getSuffix()) }

// getPrefix returns the encoded user key, which is valid until the iterator moves.
func (i *versionIterator) getPrefix() []byte {
	key := i.Key()
	return key[:splitKey(key)]
}

func (i *versionIterator) getUserKey() string { return decodePrefix(i.getPrefix()) }

// appendUserKey appends the result of decodePrefix.
func appendUserKey(buffer, prefix []byte) []byte {
	if name := prefix[1:max(1, len(prefix)-1)]; bytes.IndexByte(name, engine.Escape) < 0 {
		return append(buffer, name...)
	}
	return append(buffer, decodePrefix(prefix)...)
}

// decodePrefix returns the name that appendPrefix encoded.
func decodePrefix(prefix []byte) string { return engine.DecodeEscaped(prefix[1:max(1, len(prefix)-1)]) }

// getValueSize returns the size of the value without reading it.
func (i *versionIterator) getValueSize() int {
	value := i.LazyValue()
	return value.Len() - requestSize
}

// seekVersion finds key's newest version at or below revision. Next then stays within key.
func (i *versionIterator) seekVersion(key string, revision domain.Revision) bool {
	i.seekKey = appendSeekKey(i.seekKey[:0], key, revision)
	return i.SeekPrefixGE(i.seekKey)
}

// skipToLive advances from the first version of a key to the first version that is live at
// revision, and reports whether there is one.
func (i *versionIterator) skipToLive(revision domain.Revision) bool {
	const maxStepsBeforeSeek = 8
	for stepCount := 0; i.Valid(); {
		suffix := i.getSuffix()
		switch {
		case ^decodeRevision(suffix) <= revision:
			if isLiveSuffix(suffix) {
				return true
			}
			stepCount = 0
			i.NextPrefix()
		case stepCount < maxStepsBeforeSeek:
			stepCount++
			i.Next()
		default:
			stepCount = 0
			i.seekKey = appendRevision(append(i.seekKey[:0], i.getPrefix()...), ^revision)
			i.SeekGE(i.seekKey)
		}
	}
	return false
}

// readMetadata returns the current version, whose user key is key, without its value.
func (i *versionIterator) readMetadata(key string) (domain.KeyValue, error) {
	version, err := decodeSuffix(i.getSuffix())
	version.Key = key
	return version, cmp.Or(*i.checksumError, err)
}

// readVersion returns the current version. Its Value is valid until the iterator moves.
func (i *versionIterator) readVersion(key string) (version domain.StoredVersion, err error) {
	if version.KeyValue, err = i.readMetadata(key); err != nil {
		return version, err
	}
	stored, err := i.ValueAndErr()
	if err != nil {
		return version, err
	}
	version.Value, version.Request, err = decodeValue(stored)
	return version, err
}

// decodeValue splits the Pebble value of a version. value aliases stored.
func decodeValue(stored []byte) (value []byte, request domain.RequestID, err error) {
	if len(stored) < requestSize {
		return nil, request, errCorrupt
	}
	if len(stored) > requestSize {
		value = stored[requestSize:]
	}
	request = domain.RequestID{Session: binary.LittleEndian.Uint64(stored), Number: binary.LittleEndian.Uint64(stored[8:])}
	return value, request, nil
}

// copyVersion returns the current version with its Value copied into values.
func (i *versionIterator) copyVersion(key string, values *arena) (domain.StoredVersion, error) {
	version, err := i.readVersion(key)
	version.Value = values.copyBytes(version.Value)
	return version, err
}

// arena copies the values of one reply into a few allocations that grow with the reply.
type arena struct {
	free      []byte
	byteCount int
}

func (a *arena) copyBytes(value []byte) []byte {
	const maxAllocation = 128 << 10
	if len(value) == 0 {
		return nil
	}
	a.byteCount += len(value)
	if len(value) > len(a.free) {
		if a.byteCount == len(value) || len(value) > maxAllocation/4 {
			return bytes.Clone(value)
		}
		a.free = make([]byte, min(a.byteCount, maxAllocation))
	}
	result := a.free[:len(value):len(value)]
	a.free = a.free[copy(result, value):]
	return result
}
