package payload

import "golang.org/x/sys/cpu"

// hasMaskedMoves includes VBMI2 to exclude the processors that lower their clock for 512-bit moves.
var hasMaskedMoves = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2

// tagTable has the meaning of each tag, the first byte of an element. An element is a literal or a copy of earlier output.
type tagTable struct {
	// byteMasks has one bit for each byte of the length.
	byteMasks [256]uint64
	lengths   [256]uint32
	// The offset of a copy is its offsetBase plus the bits in its offsetMask of the two bytes behind the tag. That of a literal is zero.
	offsetMasks, offsetBases [256]uint32
	// An element with an offset below its minOffset needs more than one move: a copy that overlaps its source or has
	// an offset of four bytes, or a literal whose length follows the tag.
	minOffsets [256]uint32
}

var snappyTags = func() (table tagTable) {
	const kindLiteral, kindShortCopy, kindCopy, maxInlineLength = 0, 1, 2, 60
	for tag := range uint32(256) {
		length := tag>>2 + 1
		switch kind := tag & 3; {
		case kind == kindShortCopy:
			length = tag>>2&7 + 4
			table.offsetMasks[tag], table.offsetBases[tag], table.minOffsets[tag] = 0xff, tag>>5<<8, length
		case kind == kindCopy:
			table.offsetMasks[tag], table.minOffsets[tag] = 0xffff, length
		case kind != kindLiteral || length > maxInlineLength:
			table.minOffsets[tag] = 1
		}
		table.lengths[tag], table.byteMasks[tag] = length, 1<<length-1
	}
	return table
}()

// tryDecodeElements fills output from the elements of a Snappy block, and accesses no memory outside the two slices. It returns
// false if the elements are invalid, do not have the length of output, or need s2.Decode.
//
// The elements of an object are short and their kinds alternate irregularly, so a decoder that branches on kind and length
// spends most of its time on mispredictions. This one makes one masked move for either kind. See journal/listed-object-cost.md.
func tryDecodeElements(output, elements []byte) bool {
	return hasMaskedMoves && decodeElementsAVX512(output, elements, &snappyTags)
}

//go:noescape
func decodeElementsAVX512(output, elements []byte, tags *tagTable) bool
