package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// comparer orders all keys bytewise. It splits only version keys, after their terminator, so that
// bloom filters and NextPrefix work on user keys. Every byte string is a valid key.
var comparer = func() *pebble.Comparer {
	result := *pebble.DefaultComparer
	result.Name = "kshard.v1"
	result.Split = splitKey
	result.ImmediateSuccessor = func(buffer, prefix []byte) []byte {
		buffer = append(buffer, prefix...)
		if len(prefix) > 0 && prefix[0] == tableVersions && prefix[len(prefix)-1] == terminator {
			buffer[len(buffer)-1]++
			return buffer
		}
		return append(buffer, 0)
	}
	return &result
}()

func splitKey(key []byte) int {
	if len(key) > 0 && key[0] == tableVersions {
		if index := bytes.IndexByte(key, terminator); index >= 0 {
			return index + 1
		}
	}
	return len(key)
}

// NewPebbleOptions returns the options of a database that holds a Store or the catalog. The caller
// sets FS (see NewBufferedFS), DisableWAL and Logger. Pebble subtracts the batches that it is
// flushing from the capacity of blockCache.
// journal/mvcc-pebble-tuning.md has the measurements behind the values.
func NewPebbleOptions(blockCache *pebble.Cache) *pebble.Options {
	options := &pebble.Options{
		Cache:              blockCache,
		Comparer:           comparer,
		FormatMajorVersion: pebble.FormatValueSeparation,
		// A drained write buffer bypasses a memtable this small, and engine.Pool limits the unflushed bytes.
		MemTableSize:                256 << 10,
		MemTableStopWritesThreshold: 1 << 16,
		// Pebble compacts at half this depth, and then rewrites all keys of the base level.
		L0CompactionThreshold: 16,
		// A write stall delays the Raft apply loop, so a deep L0 may slow reads but not stop writes.
		L0StopWritesThreshold:      200,
		LBaseMaxBytes:              2 << 30,
		BytesPerSync:               writeBufferSize,
		FlushSplitBytes:            64 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },
	}
	// The sizes include separated values. They bound each bloom filter, which is one cache block.
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = 64 << 20
	}
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:      8 << 10,
		IndexBlockSize: 256 << 10,
		FilterPolicy:   bloom.FilterPolicy(10),
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Discard makes almost every flush dense in tombstones, which would rewrite the base level after each.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           128,
			MaxBlobReferenceDepth: 100,
			// Pebble rewrites the emptiest file first. A minimum age would keep its space from a full disk.
			RewriteMinimumAge:  0,
			TargetGarbageRatio: 0.3,
		}
	}
	options.Experimental.SpanPolicyFunc = getSpanPolicy
	return options
}

// getSpanPolicy keeps the metadata tables in their own files, with their values inline. The imported
// tables are apart from the rest, or every compaction would rewrite them although they do not change.
func getSpanPolicy(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	for _, table := range [...]byte{tableImportedIndex, tableImportedLog + 1, tableVersions} {
		if len(start) == 0 || start[0] < table {
			return pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}, []byte{table}, nil
		}
	}
	return policy, nil, nil
}
