package frontend

import "strings"

// keyChunkSize is the memory that one short key can keep alive. callOverheadBytes covers it.
const keyChunkSize = 1 << 10

// truncateKey limits a key or a bound to one byte more than any stored key. The result has the same
// order relative to every stored key, and likewise names none.
func truncateKey(key []byte) []byte { return key[:min(len(key), MaxKeyBytes+1)] }

func convertKey(key []byte) string { return string(truncateKey(key)) }

// keyAllocator stores the keys of successive calls in one allocation. It never overwrites a key. The zero
// value is ready for use.
type keyAllocator struct {
	chunk strings.Builder
}

// copyKey is convertKey for a key that is used briefly.
func (a *keyAllocator) copyKey(key []byte) string {
	key = truncateKey(key)
	if a.chunk.Cap()-a.chunk.Len() < len(key) {
		a.chunk.Reset()
		a.chunk.Grow(max(keyChunkSize, len(key)))
	}
	start := a.chunk.Len()
	a.chunk.Write(key)
	return a.chunk.String()[start:]
}
