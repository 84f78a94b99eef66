package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The functions of this file read Pebble's files without its block cache, which would hide damage.

const (
	tableSuffix = ".sst"
	blobSuffix  = ".blob"
	// verificationStepBytes is the size of one read of verifyBlocks, unless a block is larger.
	verificationStepBytes = 1 << 20
)

func openReadable(fs vfs.FS, path string) (objstorage.Readable, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	return sstable.NewSimpleReadable(file)
}

// openBlobFile verifies the file's footer.
func openBlobFile(fs vfs.FS, path string) (*blob.FileReader, error) {
	readable, err := openReadable(fs, path)
	if err != nil {
		return nil, err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return reader, nil
}

// listBlobBlocks verifies the footer and the index of a blob file, and returns its other blocks in file order.
func listBlobBlocks(fs vfs.FS, path string) (blocks []block.Handle, err error) {
	// Pebble does not export the decoder of the index, whose second column holds the blocks' offsets.
	const indexHeaderSize, offsetsColumn = 4, 1
	reader, err := openBlobFile(fs, path)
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

// verifyBlocks verifies the checksums of the first of blocks with one read, and returns the others.
func verifyBlocks(fs vfs.FS, path string, blocks []block.Handle) (remaining []block.Handle, byteCount int, err error) {
	start, count := blocks[0].Offset, 1
	getEnd := func(handle block.Handle) uint64 { return handle.Offset + handle.Length + block.TrailerLen - start }
	for count < len(blocks) && getEnd(blocks[count]) <= verificationStepBytes {
		count++
	}
	file, err := fs.Open(path)
	if err != nil {
		return nil, 0, err
	}
	data := make([]byte, getEnd(blocks[count-1]))
	_, err = file.ReadAt(data, int64(start))
	for _, handle := range blocks[:count] {
		if err == nil {
			err = block.ValidateChecksum(block.ChecksumTypeCRC32c, data[handle.Offset-start:getEnd(handle)], handle)
		}
	}
	return blocks[count:], len(data), errors.Join(err, file.Close())
}
