package wal

// trimFormerContents returns the valid part of contents, the last segment, whose end hint is end. If release v0.4.0 may have
// recycled the file, it cuts off the former contents, in which client values can have the layout of records.
//
// The hint is exact unless the machine lost power. The records after it count through the last one
// that has the secret of Options.GetSecret. Any later ones hold no entry and no vote; recoverTail reports them as lost.
func (l *Log) trimFormerContents(contents []byte, end hint) []byte {
	active := l.getActiveSegment()
	if active.salt != "" || active.fileSize < l.options.SegmentSize || end[0] != uint64(active.sequence) || end[2] == endHintKind {
		return contents
	}
	secret := l.findSecret(findRecord(contents, active.segmentID, fileHeaderSize))
	if secret == 0 {
		return contents
	}
	length := int(min(end[1], uint64(len(contents))))
	for offset := length; offset < len(contents); offset += recordAlignment {
		if encoded := findRecord(contents, active.segmentID, offset); l.findSecret(encoded) == secret {
			length = offset + len(encoded)
		}
	}
	return contents[:length]
}

// findSecret returns the secret in encoded, a result of findRecord for the active segment, or zero.
func (l *Log) findSecret(encoded []byte) (secret uint64) {
	if encoded == nil || l.options.GetSecret == nil {
		return 0
	}
	if metadata, _, err := decodeRecord(encoded, l.getActiveSegment().segmentID); err == nil {
		for _, value := range metadata.values {
			secret |= l.options.GetSecret(value.key, value.value)
		}
	}
	return secret
}
