package engine

import "hash/maphash"

// bytesPerFilterWord is the buffer size for each 64 bits of its filter. That is about three records.
const bytesPerFilterWord = 1024

// filterSeed affects only which absent prefixes pass a filter.
var filterSeed = maphash.MakeSeed()

// prefixFilter is a Bloom filter of key prefixes. All bits of a prefix are in one word.
type prefixFilter []uint64

func (f prefixFilter) findBits(prefix []byte) (word *uint64, mask uint64) {
	hash := maphash.Bytes(filterSeed, prefix)
	return &f[(hash>>32)*uint64(len(f))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

func (f prefixFilter) addPrefix(prefix []byte) {
	word, mask := f.findBits(prefix)
	*word |= mask
}

func (f prefixFilter) mayContainPrefix(prefix []byte) bool {
	word, mask := f.findBits(prefix)
	return *word&mask == mask
}
