package engine

// Filter is a Bloom filter of hashes. All bits of a hash are in one word. It must not be empty.
type Filter []uint64

func (f Filter) findBits(hash uint64) (word *uint64, mask uint64) {
	return &f[(hash>>32)*uint64(len(f))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

// AddHash adds hash, and reports whether that changed the filter.
func (f Filter) AddHash(hash uint64) (isNew bool) {
	word, mask := f.findBits(hash)
	isNew = *word&mask != mask
	*word |= mask
	return isNew
}

// MayContainHash returns false only if hash has not been added.
func (f Filter) MayContainHash(hash uint64) bool {
	word, mask := f.findBits(hash)
	return *word&mask == mask
}
