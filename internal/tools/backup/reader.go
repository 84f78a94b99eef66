package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// maxReadAheadCount bounds the blocks that are decoded in parallel.
const maxReadAheadCount = 8

// Reader streams a backup. It is not safe for concurrent use.
type Reader struct {
	Manifest Manifest

	input    io.Reader
	version  uint32
	form     paging.ValueForm
	checksum uint32
	// offset is the number of bytes read.
	offset int64
	// current is the block that was returned last. readAhead follows it, and ends at the first error.
	current   decodedBlock
	readAhead []decodedBlock
	checker   objectChecker
}

// Position is the start of a block, with the checksum of the file up to there.
type Position struct {
	offset   int64
	checksum uint32
}

// decodedBlock is the result of reading the bytes from start to endOffset.
type decodedBlock struct {
	block
	start     Position
	endOffset int64
	err       error
}

// NewReader reads the start of a backup from input. Its objects will have values in form.
func NewReader(input io.Reader, form paging.ValueForm) (*Reader, error) {
	r := &Reader{input: input, form: form}
	header, err := r.readBytes(&r.current, int64(len(signature))+4)
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(header, []byte(signature)) {
		return nil, r.current.newDamageError("it lacks the signature of a kshard backup; for an etcd snapshot, start etcd on it and use `kshard import`")
	}
	if r.version = binary.BigEndian.Uint32(header[len(signature):]); r.version < 1 || r.version > formatVersion {
		return nil, fmt.Errorf("the backup has format version %d, but this kshard reads the versions up to %d: use the kshard that wrote it, or a later one", r.version, formatVersion)
	}
	r.checksum = crc32.Checksum(header, checksumTable)
	first, err := r.readBlock(1)
	if err != nil {
		return nil, err
	}
	if r.Manifest, r.checker.revision = first.manifest, first.manifest.Revision; first.kind != kindManifest || r.Manifest.checkRevisions() != nil {
		return nil, r.current.newDamageError("the manifest is missing or invalid")
	}
	return r, nil
}

// ReadObjects returns the next objects. The caller owns them.
// Only io.EOF shows that the file is complete.
func (r *Reader) ReadObjects() ([]domain.KeyValue, error) {
	next, err := r.readBlock(maxReadAheadCount)
	switch {
	case err != nil:
		return nil, err
	case next.kind == kindObjects:
		return next.objects, r.current.convertError(r.checker.checkObjects(next.objects))
	case next.kind != kindTrailer || next.objectCount != r.checker.objectCount:
		return nil, r.current.newDamageError("expected objects or a trailer that counts %d objects", r.checker.objectCount)
	}
	if r.offset == r.current.endOffset {
		if _, err := io.ReadFull(r.input, make([]byte, 1)); err != nil {
			return nil, err
		}
	}
	return nil, r.current.newDamageError("data follows the trailer")
}

// GetPosition returns the position of the objects that ReadObjects returned last.
func (r *Reader) GetPosition() Position { return r.current.start }

// rereadObjects returns the objects that a Reader of the same input has returned at position.
func rereadObjects(input io.ReaderAt, version uint32, position Position, form paging.ValueForm) ([]domain.KeyValue, error) {
	r := &Reader{input: io.NewSectionReader(input, position.offset, maxBlockBytes+8), version: version, form: form, offset: position.offset, checksum: position.checksum}
	content, err := r.readBlock(1)
	return content.objects, err
}

// readBlock returns the next block. If none has been read ahead, it decodes up to batchSize in parallel.
func (r *Reader) readBlock(batchSize int) (block, error) {
	if len(r.readAhead) == 0 {
		var decoders sync.WaitGroup
		batch := make([]decodedBlock, batchSize)
		for index := range batch {
			next := &batch[index]
			var frame []byte
			next.start, r.readAhead = Position{r.offset, r.checksum}, batch[:index+1]
			if frame, next.err = r.readFrame(next); next.err != nil {
				break
			}
			next.endOffset = r.offset
			decoders.Go(func() {
				next.block, next.err = decodeFrame(frame, r.version, r.form)
				next.err = next.convertError(next.err)
			})
		}
		decoders.Wait()
	}
	r.current, r.readAhead = r.readAhead[0], r.readAhead[1:]
	return r.current.block, r.current.err
}

// readFrame returns the content of target after verifying its checksum.
func (r *Reader) readFrame(target *decodedBlock) ([]byte, error) {
	prefix, err := r.readBytes(target, lengthBytes)
	if err != nil {
		return nil, err
	}
	r.checksum = crc32.Update(r.checksum, checksumTable, prefix)
	length := int64(binary.BigEndian.Uint32(prefix))
	if length > maxBlockBytes {
		return nil, target.newDamageError("a block claims %d bytes", length)
	}
	data, err := r.readBytes(target, length+4)
	if err != nil {
		return nil, err
	}
	if r.checksum = crc32.Update(r.checksum, checksumTable, data[:length]); r.checksum != binary.BigEndian.Uint32(data[length:]) {
		return nil, target.newDamageError("the checksum does not match")
	}
	return data[:length], nil
}

// readBytes returns the next length bytes of target. A damaged length allocates little more than the input holds.
func (r *Reader) readBytes(target *decodedBlock, length int64) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, min(length, 2*targetBlockBytes)+bytes.MinRead))
	count, err := io.CopyN(buffer, r.input, length)
	if r.offset += count; errors.Is(err, io.EOF) {
		return nil, target.newDamageError("the file is truncated after %d bytes", r.offset)
	}
	return buffer.Bytes(), err
}

func (b *decodedBlock) convertError(err error) error {
	if err == nil {
		return nil
	}
	return b.newDamageError("%v", err)
}

func (b *decodedBlock) newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w at offset %d: %s", ErrDamaged, b.start.offset, fmt.Sprintf(format, arguments...))
}
