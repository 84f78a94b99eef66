// Package backup reads and writes backup files.
//
// A file is a signature, a 4-byte format version, and blocks. A block is a 4-byte length, a
// frame of that length, and the CRC-32C of every preceding byte of the file except earlier
// checksums, so a missing, repeated or reordered block is detected like a changed byte. Integers
// outside frames are big-endian.
//
// A frame holds a kind byte and a body. The first block is the Manifest, the following ones hold
// the objects in ascending key order, and the last one holds their number.
//
// Values are in the stored form, so a backup and a restore copy them with their checksums, and neither compresses anything.
// Version 1 has decoded values instead, and compresses each frame with zstd.
//
// A Reader or a Writer serves one goroutine at a time. A Reader owns the goroutines that decode its blocks.
package backup

import (
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

const (
	signature     = "kshard backup\n"
	formatVersion = 2
	lengthBytes   = 4

	// targetBlockBytes is the size at which a block ends. A restore stores one block in one call.
	targetBlockBytes = admin.MaxBatchBytes
	// maxBlockBytes bounds the memory that a damaged block can claim.
	maxBlockBytes = payload.MaxDecodedLength + 8<<20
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
	MissingSpans []keyspace.Span       `json:"missing_spans,omitempty" since:"3"`
	Indexes      cluster.IndexSettings `json:"indexes,omitzero" since:"6"`
}

func (m *Manifest) checkRevisions() error {
	if m.Revision <= 0 || m.Ceiling < m.Revision {
		return fmt.Errorf("the manifest has the invalid revision %d and ceiling %d", m.Revision, m.Ceiling)
	}
	return nil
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

var getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes), zstd.WithDecoderConcurrency(maxReadAheadCount))
})

// decodeFrame returns the content of a frame of a file in version, with its values in form. They may alias frame.
func decodeFrame(frame []byte, version uint32, form paging.ValueForm) (content block, err error) {
	if version == 1 {
		decoder, err := getDecoder()
		if err == nil {
			frame, err = decoder.DecodeAll(frame, nil)
		}
		if err != nil {
			return content, err
		}
	}
	switch err = codec.Decode(frame, &content); {
	case err != nil:
	case version == 1 && form == paging.StoredValues:
		paging.EncodeValues(content.objects)
	case version > 1 && form == paging.StoredValues:
		err = paging.VerifyValues(content.objects)
	case version > 1:
		err = paging.DecodeValues(content.objects)
	}
	return content, err
}

// objectChecker checks the objects of a backup of revision, in the order of the file.
type objectChecker struct {
	revision    domain.Revision
	lastKey     string
	objectCount int64
}

func (c *objectChecker) checkObjects(objects []domain.KeyValue) error {
	for index := range objects {
		object := &objects[index]
		if object.Key <= c.lastKey {
			return fmt.Errorf("key %.100q is out of order", object.Key)
		}
		if object.CreateRevision <= 0 || object.CreateRevision > object.ModRevision || object.ModRevision > c.revision || object.Deadline < 0 {
			return fmt.Errorf("key %.100q has invalid revisions or an invalid TTL", object.Key)
		}
		c.lastKey = object.Key
	}
	c.objectCount += int64(len(objects))
	return nil
}

// ReportMissingSpans names what a partial backup lacks.
func (m *Manifest) ReportMissingSpans(reporter paging.Reporter) {
	if m.ClusterID == 0 {
		reporter.ReportMessage("warning: the file is the export of one replica, and lacks all other keys")
		return
	}
	for _, span := range m.MissingSpans {
		reporter.ReportMessage("warning: the backup lacks all keys in %v, whose shard was unreachable or had been replaced", span)
	}
}
