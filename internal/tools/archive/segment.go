package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
)

// The plaintext of a segment is segmentSignature, a zstd frame with the encoded Segment, and the SHA-256 of both.
const (
	segmentSignature = "kshard changes 2\n"
	// TargetSegmentBytes is the size of keys and values at which a writer must end a segment.
	TargetSegmentBytes = 64 << 20
	// maxSegmentBytes bounds the memory that a damaged segment can claim.
	maxSegmentBytes = 8 * TargetSegmentBytes
)

// Mark states that the cluster had reached Revision at Time, by the writer's clock.
type Mark struct {
	Revision domain.Revision `json:"revision"`
	Time     time.Time       `json:"time"`
}

// Interval has the revisions above After and below End.
type Interval struct {
	After domain.Revision `json:"after"`
	End   domain.Revision `json:"end"`
}

// ChangeID distinguishes a change from those that another history of the cluster has at its revision.
type ChangeID struct {
	Key      []byte          `json:"key"`
	Revision domain.Revision `json:"revision"`
	// Checksum covers the decoded value.
	Checksum uint32 `json:"checksum"`
}

// Header describes a Segment. A reader may ignore the fields of later versions, so segments stay in codec.Version6.
type Header struct {
	_         struct{} `since:"6"`
	ArchiveID uint64   `json:"archive_id"`
	ClusterID uint64   `json:"cluster_id"`
	Sequence  uint64   `json:"sequence"`
	// StartSequence numbers the first segment of the chain, which has no changes.
	StartSequence  uint64 `json:"start_sequence"`
	PreviousDigest []byte `json:"previous_digest"`
	// The segment has all changes above After and at or below Through. Ceiling is as in backup.Manifest.
	After   domain.Revision `json:"after"`
	Through domain.Revision `json:"through"`
	Ceiling domain.Revision `json:"ceiling"`
	// Marks ascend through Through. The first one repeats the last one of the previous segment of the chain.
	Marks []Mark `json:"marks"`
	// Hidden has the revisions at which a range deletion is partly applied.
	Hidden []Interval `json:"hidden,omitempty"`
	// Indexes are as in backup.Manifest.
	Indexes cluster.IndexSettings `json:"indexes,omitzero"`
	// IsStopped ends the log of a writer that has verified that every write from before its stop signal is restorable.
	IsStopped bool `json:"is_stopped,omitempty" since:"7"`
	// The archive must have a base from RetainedSince or earlier, or one that is older than Retention. Zero promises nothing.
	RetainedSince time.Time     `json:"retained_since,omitzero" since:"7"`
	Retention     time.Duration `json:"retention,omitempty" since:"7"`
	// The remaining fields only help the next writer. The byte counts are those of the last base, and of the changes since.
	// LastChange is the last one of the chain through this segment. Without a Key, it only states that none follows its Revision.
	LastChange ChangeID `json:"last_change,omitzero" since:"7"`
	// LiveVersion is a recent put that is still the version of its key at Through, or zero. No compaction removes it.
	LiveVersion    ChangeID  `json:"live_version,omitzero" since:"7"`
	WriteTime      time.Time `json:"write_time"`
	BaseByteCount  int64     `json:"base_byte_count"`
	AddedByteCount int64     `json:"added_byte_count"`
}

// Segment is one element of the log.
type Segment struct {
	Header
	// Changes ascend by revision. A Value is in the stored form, and a Deadline is a wall time in nanoseconds since 1970.
	Changes []domain.KeyValue
	// Digest covers the plaintext. It is not encoded.
	Digest []byte
}

// Code implements codec.Coder.
func (s *Segment) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	c.CodeExtensibleJSON(&s.Header)
	codec.CodeList(c, &s.Changes, backup.CodeVersion)
}

// GetLastMark returns the last mark at or below Through.
func (h *Header) GetLastMark() Mark { return h.Marks[len(h.Marks)-1] }

// IsRestorable reports whether the state at Through has all or nothing of each range deletion.
func (h *Header) IsRestorable() bool { return FindVisibleRevision(h.Through, h.Hidden) == h.Through }

// FindVisibleRevision returns the highest revision through limit that is in none of hidden.
func FindVisibleRevision(limit domain.Revision, hidden []Interval) domain.Revision {
	for {
		index := slices.IndexFunc(hidden, func(interval Interval) bool { return interval.After < limit && limit < interval.End })
		if index < 0 {
			return limit
		}
		limit = hidden[index].After
	}
}

// GetByteCount returns the size that a version contributes to a segment.
func GetByteCount(version *domain.KeyValue) int {
	const metadataBytes = 64
	return len(version.Key) + len(version.Value) + metadataBytes
}

// CountBytes is the sum of GetByteCount.
func CountBytes(versions []domain.KeyValue) (byteCount int) {
	for index := range versions {
		byteCount += GetByteCount(&versions[index])
	}
	return byteCount
}

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", backup.ErrDamaged, fmt.Sprintf(format, arguments...))
}

func (s *Segment) checkContent(sequence uint64) error {
	switch {
	case s.Sequence != sequence:
		return newDamageError("the content is that of segment %d", s.Sequence)
	case s.After <= 0 || s.After > s.Through || s.Through > s.Ceiling || len(s.Marks) == 0 || s.GetLastMark().Revision > s.Through:
		return newDamageError("the header has invalid revisions")
	}
	previous := s.After + 1
	for index := range s.Changes {
		change := &s.Changes[index]
		if change.ModRevision < previous || change.ModRevision > s.Through || change.Deadline < 0 {
			return newDamageError("the change of key %.100q at revision %d is out of order, or has an invalid TTL", change.Key, change.ModRevision)
		}
		previous = change.ModRevision
	}
	return nil
}

var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(maxCodingCount))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxSegmentBytes), zstd.WithDecoderConcurrency(maxCodingCount))
	})
)

// maxCodingCount bounds the segments that are compressed or decompressed in parallel.
const maxCodingCount = 8

func encodeSegment(segment *Segment, key *encryption.Key) ([]byte, error) {
	encoder, err := getEncoder()
	if err != nil {
		return nil, err
	}
	const headerBytes = 1 << 10
	encoded, err := codec.AppendInVersion(make([]byte, 0, headerBytes+CountBytes(segment.Changes)), codec.Version6, segment)
	if err != nil {
		return nil, err
	}
	plaintext := encoder.EncodeAll(encoded, append(make([]byte, 0, len(encoded)), segmentSignature...))
	digest := sha256.Sum256(plaintext)
	segment.Digest = digest[:]
	var data bytes.Buffer
	err = key.Encrypt(&data, func(output io.Writer) error {
		_, err := output.Write(append(plaintext, segment.Digest...))
		return err
	})
	return data.Bytes(), err
}

// decodeSegment returns only errors for which IsDamage is true.
func decodeSegment(data []byte, key *encryption.Key) (*Segment, error) {
	input, err := key.Decrypt(bytes.NewReader(data))
	if err == nil && key != nil {
		data, err = io.ReadAll(input)
	}
	if errors.Is(err, encryption.ErrKeyMismatch) && (encryption.IsEncrypted(data) || bytes.HasPrefix(data, []byte(segmentSignature))) {
		return nil, err
	} else if err != nil {
		return nil, newDamageError("%v", err)
	}
	length := len(data) - sha256.Size
	if length < 0 || !bytes.HasPrefix(data[:length], []byte(segmentSignature)) {
		return nil, newDamageError("the object is truncated, is no segment, or was written by a later kshard")
	}
	digest := sha256.Sum256(data[:length])
	if !bytes.Equal(digest[:], data[length:]) {
		return nil, newDamageError("the checksum does not match, so the object is truncated or altered")
	}
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	segment := &Segment{Digest: digest[:]}
	encoded, err := decoder.DecodeAll(data[len(segmentSignature):length], nil)
	if err = cmp.Or(err, codec.Decode(encoded, segment)); err != nil {
		return nil, newDamageError("%v", err)
	}
	return segment, nil
}
