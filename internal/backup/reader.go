package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/rovana-cloud/kshard/internal/wire"
)

var getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes))
})

// Reader streams a backup. It is not safe for concurrent use.
type Reader struct {
	Manifest Manifest

	input    io.Reader
	checksum uint32
	buffer   bytes.Buffer
	// offset is the number of bytes read, and blockOffset the start of the current block.
	offset, blockOffset int64
	objectCount         int64
	lastKey             string
}

// NewReader reads the start of a backup from input.
func NewReader(input io.Reader) (*Reader, error) {
	r := &Reader{input: input}
	header, err := r.readBytes(int64(len(signature)) + 4)
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(header, []byte(signature)) {
		return nil, r.newDamageError("it lacks the signature of a kshard backup; for an etcd snapshot, start etcd on it and use `kshard import`")
	}
	if version := binary.BigEndian.Uint32(header[len(signature):]); version != formatVersion {
		return nil, fmt.Errorf("the backup has format version %d, but this kshard reads version %d: use the kshard that wrote it, or a later one", version, formatVersion)
	}
	r.checksum = crc32.Checksum(header, checksumTable)
	first, err := r.readBlock()
	if err != nil {
		return nil, err
	}
	if r.Manifest = first.manifest; first.kind != kindManifest || r.Manifest.Revision <= 0 || r.Manifest.Ceiling < r.Manifest.Revision {
		return nil, r.newDamageError("the manifest is missing or invalid")
	}
	return r, nil
}

// ReadObjects returns the next objects, as Writer.AddObject received them. The caller owns them.
// Only io.EOF shows that the file is complete.
func (r *Reader) ReadObjects() ([]wire.KeyValue, error) {
	next, err := r.readBlock()
	switch {
	case err != nil:
		return nil, err
	case next.kind == kindObjects:
		return next.objects, r.checkObjects(next.objects)
	case next.kind != kindTrailer || next.objectCount != r.objectCount:
		return nil, r.newDamageError("expected objects or a trailer that counts %d objects", r.objectCount)
	}
	if _, err := io.ReadFull(r.input, make([]byte, 1)); err != nil {
		return nil, err
	}
	return nil, r.newDamageError("data follows the trailer")
}

func (r *Reader) checkObjects(objects []wire.KeyValue) error {
	for index := range objects {
		object := &objects[index]
		if object.Key <= r.lastKey {
			return r.newDamageError("key %.100q is out of order", object.Key)
		}
		if object.CreateRevision <= 0 || object.CreateRevision > object.ModRevision || object.ModRevision > r.Manifest.Revision || object.Deadline < 0 {
			return r.newDamageError("key %.100q has invalid revisions or an invalid TTL", object.Key)
		}
		r.lastKey = object.Key
	}
	r.objectCount += int64(len(objects))
	return nil
}

func (r *Reader) readBlock() (result block, err error) {
	r.blockOffset = r.offset
	prefix, err := r.readBytes(4)
	if err != nil {
		return result, err
	}
	r.checksum = crc32.Update(r.checksum, checksumTable, prefix)
	length := int64(binary.BigEndian.Uint32(prefix))
	if length > maxBlockBytes {
		return result, r.newDamageError("a block claims %d bytes", length)
	}
	data, err := r.readBytes(length + 4)
	if err != nil {
		return result, err
	}
	if r.checksum = crc32.Update(r.checksum, checksumTable, data[:length]); r.checksum != binary.BigEndian.Uint32(data[length:]) {
		return result, r.newDamageError("the checksum does not match")
	}
	decoder, err := getDecoder()
	if err != nil {
		return result, err
	}
	plain, err := decoder.DecodeAll(data[:length], nil)
	if err == nil {
		err = wire.Decode(plain, &result)
	}
	if err != nil {
		return result, r.newDamageError("%v", err)
	}
	return result, nil
}

// readBytes returns the next length bytes, which are valid until the next call.
func (r *Reader) readBytes(length int64) ([]byte, error) {
	r.buffer.Reset()
	count, err := io.CopyN(&r.buffer, r.input, length)
	if r.offset += count; errors.Is(err, io.EOF) {
		return nil, r.newDamageError("the file is truncated after %d bytes", r.offset)
	}
	return r.buffer.Bytes(), err
}

func (r *Reader) newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w at offset %d: %s", ErrDamaged, r.blockOffset, fmt.Sprintf(format, arguments...))
}
