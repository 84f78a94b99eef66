// Package backup reads and writes backup files.
//
// A file is a signature, a 4-byte format version, and blocks. A block is a 4-byte length, a zstd
// frame of that length, and the CRC-32C of every preceding byte of the file except earlier
// checksums, so a missing, repeated or reordered block is detected like a changed byte. Integers
// outside frames are big-endian.
//
// A frame holds a kind byte and a body. The first block is the Manifest, the following ones hold
// the objects in ascending key order, and the last one holds their number.
//
// A Reader or a Writer serves one goroutine at a time, and owns the goroutines that compress or decompress its
// blocks.
package backup

import (
	"errors"
	"hash/crc32"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
)

const (
	signature     = "kshard backup\n"
	formatVersion = 1

	// targetBlockBytes is the uncompressed size at which a block ends.
	targetBlockBytes = 4 << 20
	// maxBlockBytes bounds the memory that a damaged block can claim.
	maxBlockBytes = payload.MaxDecodedLength + 2*targetBlockBytes
)

type blockKind uint8

const (
	kindManifest blockKind = iota + 1
	kindObjects
	kindTrailer
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ErrDamaged marks a file that is truncated, changed or not a backup.
var ErrDamaged = errors.New("the backup is damaged")

// Manifest describes the snapshot in a file.
type Manifest struct {
	ClusterID uint64 `json:"cluster_id"`
	KeyPrefix string `json:"key_prefix"`
	// Revision is the snapshot. Ceiling was above every issued revision when the backup started.
	Revision  domain.Revision `json:"revision"`
	Ceiling   domain.Revision `json:"ceiling"`
	StartTime time.Time       `json:"start_time"`
	// MissingSpans belong to the shards that a partial backup has skipped.
	MissingSpans []keyspace.Span `json:"missing_spans,omitempty" since:"3"`
}

// block is the content of a frame. Only the field that kind selects is used.
type block struct {
	kind        blockKind
	manifest    Manifest
	objects     []domain.KeyValue
	objectCount int64
}

// Code implements codec.Coder.
func (b *block) Code(c *codec.Codec) {
	switch codec.CodeInt(c, &b.kind); b.kind {
	case kindManifest:
		c.CodeJSON(&b.manifest)
	case kindObjects:
		codec.CodeList(c, &b.objects, codeObject)
	case kindTrailer:
		codec.CodeInt(c, &b.objectCount)
	default:
		c.SetError(errors.New("unknown block kind"))
	}
}

func codeObject(object *domain.KeyValue, c *codec.Codec) {
	if CodeVersion(object, c); c.IsDecoding() && !object.IsLive() {
		c.SetError(errors.New("an object has no version"))
	}
}

// CodeVersion is separate from domain.KeyValue.Code, which may change with the node protocol.
func CodeVersion(object *domain.KeyValue, c *codec.Codec) {
	c.CodeString(&object.Key)
	codec.CodeInt(c, &object.CreateRevision)
	codec.CodeInt(c, &object.ModRevision)
	codec.CodeInt(c, &object.Version)
	codec.CodeInt(c, &object.Lease)
	codec.CodeInt(c, &object.Deadline)
	c.CodeBytes(&object.Value)
	// Failing early keeps a short, malformed block from allocating a long list.
	if c.IsDecoding() && (object.Key == "" || object.Version < 0) {
		c.SetError(errors.New("an object has no key or a negative version"))
	}
}
