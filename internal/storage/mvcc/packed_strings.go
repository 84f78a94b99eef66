package mvcc

import "unsafe"

// packedStrings is a list of strings in contiguous memory, so that reading them misses the CPU caches rarely.
type packedStrings struct {
	data []byte
	ends []uint32
}

func (p *packedStrings) addString(text string) {
	p.data = append(p.data, text...)
	p.ends = append(p.ends, uint32(len(p.data)))
}

// getString returns a string that is valid until clearStrings.
func (p *packedStrings) getString(index int) string {
	text := p.data[:p.ends[index]]
	if index > 0 {
		text = text[p.ends[index-1]:]
	}
	return unsafe.String(unsafe.SliceData(text), len(text))
}

func (p *packedStrings) clearStrings() { p.data, p.ends = p.data[:0], p.ends[:0] }
