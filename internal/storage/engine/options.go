package engine

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
)

type (
	// Options configure a DB.
	Options = pebble.Options
	// IteratorOptions hold the bounds of an Iterator.
	IteratorOptions = pebble.IterOptions
	// BlockCache holds the blocks of the files of several databases. Its creator must call Unref.
	BlockCache = pebble.Cache
)

// NewBlockCache returns a cache of size bytes.
func NewBlockCache(size int64) *BlockCache { return pebble.NewCache(size) }

// NewFileCache returns a value of Options.FileCache that keeps up to fileCount files of several databases open.
func NewFileCache(fileCount int) *pebble.FileCache {
	const maxShardCount = 8
	return pebble.NewFileCache(min(runtime.GOMAXPROCS(0), maxShardCount), fileCount)
}
