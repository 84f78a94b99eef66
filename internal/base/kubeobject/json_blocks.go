package kubeobject

import "math/bits"

const jsonBlockSize = 64

// jsonMasks has one bit for each byte of a block. openings and closings are both brackets and braces.
type jsonMasks struct{ quotes, backslashes, openings, closings uint64 }

// findContainerEnd returns the index of the bracket or brace that closes the one at text[0], or len(text). It returns -1 if
// it meets a backslash outside a string. Unlike a loop over bytes, it has no branch for each string.
func findContainerEnd(text []byte) int {
	// isEscaped is 1 if the last block ended with an escaping backslash, and stringBits is all ones if it ended inside a string.
	var isEscaped, stringBits uint64
	var masks jsonMasks
	depth := 0
	for start := 0; start < len(text); start += jsonBlockSize {
		if rest := text[start:]; len(rest) >= jsonBlockSize {
			readJSONMasks((*[jsonBlockSize]byte)(rest), &masks)
		} else {
			var padded [jsonBlockSize]byte
			copy(padded[:], rest)
			readJSONMasks(&padded, &masks)
		}
		escaped, rest := isEscaped, masks.backslashes&^isEscaped
		for isEscaped = 0; rest != 0; rest &= (rest - 1) &^ escaped {
			escaped, isEscaped = escaped|(rest&-rest)<<1, (rest&-rest)>>(jsonBlockSize-1)
		}
		inString := computePrefixParities(masks.quotes&^escaped) ^ stringBits
		if masks.backslashes&^inString != 0 {
			return -1
		}
		stringBits = -(inString >> (jsonBlockSize - 1))
		openings, closings := masks.openings&^inString, masks.closings&^inString
		if closingCount := bits.OnesCount64(closings); closingCount < depth {
			depth, closings = depth-closingCount, 0
		}
		for ; closings != 0; closings &= closings - 1 {
			if depth--; depth+bits.OnesCount64(openings&(closings&-closings-1)) == 0 {
				return start + bits.TrailingZeros64(closings)
			}
		}
		depth += bits.OnesCount64(openings)
	}
	return len(text)
}

// computePrefixParities sets each bit to the XOR of itself and all lower bits.
func computePrefixParities(mask uint64) uint64 {
	mask ^= mask << 1
	mask ^= mask << 2
	mask ^= mask << 4
	mask ^= mask << 8
	mask ^= mask << 16
	return mask ^ mask<<32
}
