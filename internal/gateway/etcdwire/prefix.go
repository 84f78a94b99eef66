package etcdwire

import "google.golang.org/protobuf/encoding/protowire"

// FindKeyInPrefix returns the key in the first bytes of a Range, Put or DeleteRange request, or nil.
func FindKeyInPrefix(prefix []byte) []byte { return findTruncatedField(prefix, 1) }

// FindTxnKeyInPrefix returns the key of the first compare, or else of the first Put, in the first bytes of
// a Txn request. It returns nil if they hold neither.
func FindTxnKeyInPrefix(prefix []byte) []byte {
	if key := findTruncatedField(findTruncatedField(prefix, 1), 3); key != nil {
		return key
	}
	return FindKeyInPrefix(findTruncatedField(findTruncatedField(prefix, 2), protowire.Number(OperationPut)))
}

// findTruncatedField returns as much of the first length-delimited field fieldNumber as prefix holds.
func findTruncatedField(prefix []byte, fieldNumber protowire.Number) []byte {
	for {
		number, wireType, tagSize := protowire.ConsumeTag(prefix)
		if tagSize >= 0 && number == fieldNumber && wireType == bytesType {
			length, lengthSize := protowire.ConsumeVarint(prefix[tagSize:])
			if lengthSize < 0 {
				return nil
			}
			content := prefix[tagSize+lengthSize:]
			return content[:min(length, uint64(len(content)))]
		}
		_, _, fieldSize := protowire.ConsumeField(prefix)
		if fieldSize < 0 {
			return nil
		}
		prefix = prefix[fieldSize:]
	}
}
