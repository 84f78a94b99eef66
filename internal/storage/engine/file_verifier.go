package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The suffixes of the names of the files that hold records.
const (
	TableSuffix = ".sst"
	BlobSuffix  = ".blob"
)

// verificationStepBytes is the size of one read of a FileVerifier, unless a block is larger.
const verificationStepBytes = 1 << 20

// FileVerifier verifies the checksums of one file in steps. It bypasses the block cache, which would hide damage.
type FileVerifier struct {
	fs           vfs.FS
	path         string
	tableOptions sstable.ReaderOptions
	// blocks remain to be verified once isListed is true.
	blocks   []block.Handle
	isListed bool
	buffer   []byte
}

// NewFileVerifier returns a verifier of the database's file at path in fs. It is complete at once unless the file holds records.
func (d *DB) NewFileVerifier(fs vfs.FS, path string) *FileVerifier {
	return &FileVerifier{fs: fs, path: path, tableOptions: d.tableOptions, isListed: !strings.HasSuffix(path, TableSuffix) && !strings.HasSuffix(path, BlobSuffix)}
}

// IsComplete reports whether all blocks have been verified.
func (v *FileVerifier) IsComplete() bool { return v.isListed && len(v.blocks) == 0 }

// VerifyNextBlocks does one step, and returns the size of its last read.
func (v *FileVerifier) VerifyNextBlocks() (byteCount int, err error) {
	if !v.isListed && strings.HasSuffix(v.path, BlobSuffix) {
		v.blocks, err = listBlobBlocks(v.fs, v.path)
	} else if !v.isListed {
		v.blocks, err = listTableBlocks(v.fs, v.path, v.tableOptions)
	}
	if v.isListed = true; err != nil || len(v.blocks) == 0 {
		return 0, err
	}
	return v.verifyBlocks()
}

func openReadable(fs vfs.FS, path string) (objstorage.Readable, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	return sstable.NewSimpleReadable(file)
}

// openBlobFile verifies the file's footer, and also returns its size.
func openBlobFile(fs vfs.FS, path string) (*blob.FileReader, int64, error) {
	readable, err := openReadable(fs, path)
	if err != nil {
		return nil, 0, err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return nil, 0, errors.Join(err, readable.Close())
	}
	return reader, readable.Size(), nil
}

// listBlobBlocks verifies the footer and the index of a blob file, and returns its other blocks in file order.
func listBlobBlocks(fs vfs.FS, path string) (blocks []block.Handle, err error) {
	// Pebble does not export the decoder of the index, whose second column holds the blocks' offsets.
	const indexHeaderSize, offsetsColumn = 4, 1
	reader, _, err := openBlobFile(fs, path)
	if err != nil {
		return nil, err
	}
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	defer index.Release()
	var decoder colblk.BlockDecoder
	decoder.Init(index.BlockData(), indexHeaderSize)
	offsets := colblk.DecodeColumn(&decoder, offsetsColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for row := range decoder.Rows() {
		blocks = append(blocks, block.Handle{Offset: offsets.At(row), Length: offsets.At(row+1) - offsets.At(row) - block.TrailerLen})
	}
	return blocks, reader.Close()
}

// listTableBlocks verifies the footer of a table, and returns its blocks in file order.
func listTableBlocks(fs vfs.FS, path string, options sstable.ReaderOptions) ([]block.Handle, error) {
	readable, err := openReadable(fs, path)
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	layout, err := reader.Layout()
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	blocks := slices.Concat(layout.Index, layout.ValueBlock, []block.Handle{
		layout.TopIndex, layout.RangeDel, layout.RangeKey, layout.ValueIndex, layout.Properties, layout.MetaIndex, layout.BlobReferenceIndex,
	})
	for _, data := range layout.Data {
		blocks = append(blocks, data.Handle)
	}
	for _, filter := range layout.Filter {
		blocks = append(blocks, filter.Handle)
	}
	slices.SortFunc(blocks, func(a, b block.Handle) int { return cmp.Compare(a.Offset, b.Offset) })
	return slices.DeleteFunc(blocks, func(handle block.Handle) bool { return handle.Length == 0 }), reader.Close()
}

// verifyBlocks verifies and removes the first of blocks, with one read.
func (v *FileVerifier) verifyBlocks() (byteCount int, err error) {
	blocks := v.blocks
	start, count := blocks[0].Offset, 1
	getEnd := func(handle block.Handle) uint64 { return handle.Offset + handle.Length + block.TrailerLen - start }
	for count < len(blocks) && getEnd(blocks[count]) <= verificationStepBytes {
		count++
	}
	file, err := v.fs.Open(v.path)
	if err != nil {
		return 0, err
	}
	byteCount = int(getEnd(blocks[count-1]))
	v.blocks, v.buffer = blocks[count:], slices.Grow(v.buffer, byteCount)
	data := v.buffer[:byteCount]
	_, err = file.ReadAt(data, int64(start))
	for _, handle := range blocks[:count] {
		if err == nil {
			err = block.ValidateChecksum(block.ChecksumTypeCRC32c, data[handle.Offset-start:getEnd(handle)], handle)
		}
	}
	return byteCount, errors.Join(err, file.Close())
}
