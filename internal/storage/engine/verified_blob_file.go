package engine

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// verifiedBlobFile returns an error in place of data that has changed since verifyingFS read it, wherever Pebble would panic on that data.
type verifiedBlobFile struct {
	vfs.File
	fs         *verifyingFS
	path, name string
	size       int64
}

// Stat implements vfs.File.
func (f *verifiedBlobFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err == nil && info.Size() != f.size {
		return nil, f.reportChange(min(info.Size(), f.size))
	}
	return info, err
}

// ReadAt implements vfs.File. Each of Pebble's reads covers either the footer or one block with its trailer.
func (f *verifiedBlobFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if err != nil {
		return count, err
	}
	if offset+int64(count) == f.size {
		if !hasValidBlobFooter(buffer) {
			return 0, f.reportChange(offset)
		}
	} else if name := f.fs.rewrittenName.Load(); name != nil && *name == f.name && !hasValidBlockChecksum(buffer) && isRewritingValues() {
		return 0, f.reportChange(offset)
	}
	return count, nil
}

func (f *verifiedBlobFile) reportChange(offset int64) error {
	return f.fs.handler.ConvertFileError(f.path, fmt.Errorf("%w: the data at offset %d has changed since its verification", pebble.ErrCorruption, offset))
}

func hasValidBlobFooter(data []byte) bool {
	var file objstorage.MemObj
	_ = file.Write(append([]byte(nil), data...)) // It never fails, and may overwrite its argument.
	_, err := blob.NewFileReader(context.Background(), &file, blob.FileReaderOptions{})
	return err == nil
}

// hasValidBlockChecksum replaces block.ValidateChecksum, whose search for a flipped bit is too slow for a read that is repeated without limit.
func hasValidBlockChecksum(data []byte) bool {
	// Pebble stores the CRC rotated and with a constant added.
	const rotationBits, addend = 17, 0xa282ead8
	end := len(data) - crc32.Size
	return end >= 0 && binary.LittleEndian.Uint32(data[end:]) == bits.RotateLeft32(crc32.Checksum(data[:end], crc32.MakeTable(crc32.Castagnoli)), rotationBits)+addend
}
