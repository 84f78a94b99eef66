package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// LostTailKey has a value once Open has found that the log lacks records at its end which were durable,
// and so may have been acknowledged: entries, votes or values of any replica. It stays until a Write deletes it.
const LostTailKey = "wal/lost-tail"

const (
	// sectorSize is the unit that a power loss leaves either written or as it was.
	sectorSize = 512
	// minEvidenceBytes is the part of a record that a sector must hold, for a near match to prove that it was written.
	minEvidenceBytes = 32
)

// recoverTail makes the valid records of the active segment durable, along with what the hints and the
// rest of contents prove. firstSequence is that of the last valid record. A record from trimmedLength on may
// be durable or be forged by a client's value, so it counts as lost; see trimFormerContents.
//
// After a failed sync, the page cache holds data that is not on the disk and counts as clean, so another
// sync does nothing. The file's block allocation may have failed too. The segment is therefore written to a new file.
func (l *Log) recoverTail(contents []byte, trimmedLength int, firstSequence uint32, hints []hint) error {
	// A later record, even an invalid one, was begun only after a sync of the first invalid one.
	active, hasLaterRecord := l.getActiveSegment(), false
	if int(active.length) == trimmedLength {
		hasLaterRecord = hasRecordAddress(contents[trimmedLength:], active.segmentID, trimmedLength)
	}
	rest := tail{
		data: contents[active.length:], offset: int(active.length), segmentID: active.segmentID, firstSequence: firstSequence,
		mayBeRecycled: active.fileSize >= l.options.SegmentSize,
	}
	for offset := rest.getSearchOffset(); offset+recordHeaderSize <= len(contents); offset += recordAlignment {
		hasLaterRecord = hasLaterRecord || hasRecordAddress(contents[offset:], active.segmentID, offset)
		if offset < trimmedLength && findRecord(contents, active.segmentID, offset) != nil {
			return fmt.Errorf("%w: segment %d has an invalid record at offset %d before a valid one at offset %d",
				ErrCorrupt, active.sequence, active.length, offset)
		}
	}
	metadata := &record{firstSequence: firstSequence, updates: l.buildCommitUpdates(hints[1:])}
	if (isBeforeEndHint(active, hints[0]) && !failpoint.IsEnabled("damaged-tail-counts-as-torn")) || hasLaterRecord || rest.isDamaged() {
		description := fmt.Appendf(nil, "segment %s lacks durable records from offset %d", formatFileName(active.sequence, segmentSuffix), active.length)
		metadata.values = []valueRecord{{key: LostTailKey, value: description}}
	}
	if contents = contents[:active.length]; len(metadata.updates)+len(metadata.values) > 0 {
		contents, _ = appendRecord(contents, active.segmentID, active.length, metadata, nil)
	}
	return errors.Join(l.applyRecord(metadata, 0), l.replaceActiveSegment(contents))
}

func (l *Log) replaceActiveSegment(contents []byte) error {
	old := l.getActiveSegment()
	if failpoint.IsEnabled("log-is-synced-but-not-rewritten") {
		err := old.writeDurably(contents[old.length:], 0)
		old.length = int64(len(contents))
		return err
	}
	l.segments = l.segments[:len(l.segments)-1]
	if err := errors.Join(old.file.Close(), l.installSegment(old.segmentID, contents)); err != nil {
		return err
	}
	l.getActiveSegment().startAddress = old.startAddress
	return nil
}

// tail is what follows the last valid record of the log.
type tail struct {
	data          []byte
	offset        int // of data in the segment
	firstSequence uint32
	segmentID
	// mayBeRecycled is false if the sectors that were never written hold zeros.
	mayBeRecycled bool
}

// getSearchOffset returns the first offset at which a later record counts. Without a salt, the data of
// a torn record may have the layout of records, so the search skips it.
func (t tail) getSearchOffset() int {
	if t.salt == "" && hasRecordAddress(t.data, t.segmentID, t.offset) {
		if metadata, dataOffset, err := decodeRecord(t.data, t.segmentID); err == nil {
			if length := getPaddedLength(int(dataOffset + metadata.getDataLength())); length == t.getStatedLength() {
				return t.offset + length
			}
		}
	}
	return t.offset + recordAlignment
}

func (t tail) getStatedLength() int { return int(binary.LittleEndian.Uint32(t.data[12:])) }

// isDamaged reports whether the tail starts with a record that no torn write explains. It decides after
// a power loss, which may have undone the last hints. A zeroed sector then passes for an unwritten
// one, and so does, in a recycled file, damage of more than one bit in a record of several sectors.
func (t tail) isDamaged() bool {
	if len(t.data) < t.getHeaderSize() || failpoint.IsEnabled("damaged-tail-counts-as-torn") {
		return false
	}
	length := t.getStatedLength()
	hasAddress := hasRecordAddress(t.data, t.segmentID, t.offset)
	if failpoint.IsEnabled("torn-tail-counts-as-damaged") {
		return hasAddress
	}
	if !hasAddress || length < t.getHeaderSize() {
		length = t.getHeaderSize()
	}
	isInOneSector := t.offset%sectorSize+length <= sectorSize
	return !t.mayHaveUnwrittenSector(length) || t.hasIntactBody() || hasAddress && (isInOneSector || t.hasFlippedBit(length))
}

// getSectorPart returns the bytes of data[:length] in the sector of data[index].
func (t tail) getSectorPart(index, length int) []byte {
	start := index - (t.offset+index)%sectorSize
	return t.data[max(start, 0):min(start+sectorSize, length)]
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

func (t tail) mayHaveUnwrittenSector(length int) bool {
	if t.mayBeRecycled || length > len(t.data) || !isZero(t.data[length:]) {
		return true
	}
	for index := 0; index < length; index += len(t.getSectorPart(index, length)) {
		if isZero(t.getSectorPart(index, length)) {
			return true
		}
	}
	return false
}

// isInWrittenSector examines the only error, at index in a record of length bytes.
func (t tail) isInWrittenSector(index, length int) bool {
	part := t.getSectorPart(index, length)
	return len(part) >= minEvidenceBytes && !isZero(part)
}

// hasIntactBody reports whether only the record's address, length or salt is wrong. The former records of a
// recycled file have a lower firstSequence.
func (t tail) hasIntactBody() bool {
	metadata, dataOffset, err := decodeRecord(t.data, t.segmentID)
	if err != nil || metadata.firstSequence < t.firstSequence {
		return false
	}
	length := min(getPaddedLength(int(dataOffset+metadata.getDataLength())), len(t.data))
	header := slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(length)), t.data[16:recordHeaderSize], []byte(t.salt))
	checksum := crc32.Update(crc32.Checksum(header, checksumTable), checksumTable, t.data[t.getHeaderSize():length])
	return checksum == binary.LittleEndian.Uint32(t.data[8:]) && t.isInWrittenSector(0, length)
}

// hasFlippedBit reports whether one bit explains the checksum mismatch. A CRC is linear, so the mismatch
// depends only on that bit's distance from the end. A torn record of n bits passes with probability n/2^32.
func (t tail) hasFlippedBit(length int) bool {
	if length > len(t.data) {
		return false
	}
	syndrome := binary.LittleEndian.Uint32(t.data[8:]) ^ crc32.Checksum(t.data[12:length], checksumTable)
	if bits.OnesCount32(syndrome) == 1 {
		return t.isInWrittenSector(8, length)
	}
	for bit, remainder := 8*length-1, uint32(1); bit >= 8*12; bit-- {
		if remainder = remainder>>1 ^ crc32.Castagnoli*(remainder&1); remainder == syndrome {
			return t.isInWrittenSector(bit/8, length)
		}
	}
	return false
}
