package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// A segment file is a file header followed by records. Integers are little-endian.
//
//	file header: magic (8) | format version (4) | checksum of both (4)
//	record:      sequence (4) | offset (4) | checksum (4) | record length (4) | metadata length (4) |
//	             salt (8, absent in unsaltedVersion) | metadata | data of each entry | padding to recordAlignment
//
// The checksum covers everything after it. The segment's sequence number and the record's own
// offset distinguish a record from what a recycled file held before. The salt is a random number
// of the segment, and distinguishes a record from an entry's data, which a client chooses.
const (
	fileMagic        = "kshardwl"
	unsaltedVersion  = 1
	formatVersion    = 2
	fileHeaderSize   = 16
	recordHeaderSize = 20
	saltSize         = 8
	recordAlignment  = 8
	// recordAddressSize covers the sequence and the offset.
	recordAddressSize = 8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// record is the metadata of one Write or of a checkpoint.
type record struct {
	// firstSequence is the oldest segment that must exist once this record is durable.
	firstSequence uint32
	// previousLength is, in a checkpoint, the valid length of the previous segment.
	previousLength int64
	updates        []updateRecord
	values         []valueRecord
}

func (r *record) Code(c *codec.Codec) {
	codec.CodeInt(c, &r.firstSequence)
	codec.CodeInt(c, &r.previousLength)
	codec.CodeList(c, &r.updates, (*updateRecord).code)
	codec.CodeList(c, &r.values, (*valueRecord).code)
}

func (r *record) getDataLength() (length int64) {
	for _, update := range r.updates {
		for _, entry := range update.entries {
			length += int64(entry.length)
		}
	}
	return length
}

type hardState struct {
	isSet              bool
	term, vote, commit uint64
}

type updateRecord struct {
	replica   domain.ReplicaID
	isRemoved bool
	hasReset  bool
	reset     Position
	// previous precedes entries[0]. Replay needs it when that entry's segment is gone.
	previous Position
	entries  []entryRecord
	state    hardState
}

func (u *updateRecord) code(c *codec.Codec) {
	codec.CodeInt(c, &u.replica)
	c.CodeBool(&u.isRemoved)
	if c.CodeBool(&u.hasReset); u.hasReset {
		u.reset.code(c)
	}
	if codec.CodeList(c, &u.entries, (*entryRecord).code); len(u.entries) > 0 {
		u.previous.code(c)
	}
	if c.CodeBool(&u.state.isSet); u.state.isSet {
		codec.CodeInt(c, &u.state.term)
		codec.CodeInt(c, &u.state.vote)
		codec.CodeInt(c, &u.state.commit)
	}
}

func (p *Position) code(c *codec.Codec) {
	codec.CodeInt(c, &p.Index)
	codec.CodeInt(c, &p.Term)
}

type entryRecord struct {
	term      uint64
	entryType raftpb.EntryType
	length    uint32
	checksum  uint32 // of the data, for reads after Open
}

func (e *entryRecord) code(c *codec.Codec) {
	codec.CodeInt(c, &e.term)
	codec.CodeInt(c, &e.entryType)
	codec.CodeInt(c, &e.length)
	codec.CodeInt(c, &e.checksum)
}

type valueRecord struct {
	key       string
	value     []byte
	isDeleted bool
}

func (v *valueRecord) code(c *codec.Codec) {
	c.CodeString(&v.key)
	c.CodeBytes(&v.value)
	c.CodeBool(&v.isDeleted)
}

func encodeFileHeader(version uint32) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(fileMagic), version)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, checksumTable))
}

// segmentID is what each record of a segment repeats in its header.
type segmentID struct {
	sequence uint32
	salt     string // empty in unsaltedVersion
}

func (id segmentID) getHeaderSize() int { return recordHeaderSize + len(id.salt) }

// readSalt checks the file header and returns the salt of the first record, which it does not verify.
// It does not report an unknown version as ErrCorrupt, because the remedy differs.
func readSalt(contents []byte) (string, error) {
	const saltOffset = fileHeaderSize + recordHeaderSize
	if len(contents) < saltOffset+saltSize {
		return "", fmt.Errorf("%w: file header is truncated", ErrCorrupt)
	}
	version := binary.LittleEndian.Uint32(contents[len(fileMagic):])
	if string(contents[:fileHeaderSize]) != string(encodeFileHeader(version)) {
		return "", fmt.Errorf("%w: file header is invalid", ErrCorrupt)
	}
	switch version {
	case unsaltedVersion:
		return "", nil
	case formatVersion:
		return string(contents[saltOffset:][:saltSize]), nil
	}
	return "", fmt.Errorf("format version is %d, but this program reads versions up to %d; run the kshard release that wrote it", version, formatVersion)
}

// appendRecord appends the record that belongs at offset of segment id. dataOffset is the
// index of the entries' data in the result.
func appendRecord(buffer []byte, id segmentID, offset int64, metadata *record, updates []Update) (result []byte, dataOffset int) {
	start := len(buffer)
	buffer = append(append(buffer, zeros[:recordHeaderSize]...), id.salt...)
	buffer = codec.Append(buffer, metadata)
	dataOffset = len(buffer)
	buffer = slices.Grow(buffer, int(metadata.getDataLength())+recordAlignment)
	for _, update := range updates {
		for _, entry := range update.Entries {
			buffer = append(buffer, entry.Data...)
		}
	}
	buffer = append(buffer, zeros[:start+getPaddedLength(len(buffer)-start)-len(buffer)]...)
	encoded := buffer[start:]
	binary.LittleEndian.PutUint32(encoded, id.sequence)
	binary.LittleEndian.PutUint32(encoded[4:], uint32(offset))
	binary.LittleEndian.PutUint32(encoded[12:], uint32(len(encoded)))
	binary.LittleEndian.PutUint32(encoded[16:], uint32(dataOffset-start-id.getHeaderSize()))
	binary.LittleEndian.PutUint32(encoded[8:], crc32.Checksum(encoded[12:], checksumTable))
	return buffer, dataOffset
}

// getPaddedLength adds at least one byte, which keeps the address of an empty last entry inside the record.
func getPaddedLength(length int) int { return length + recordAlignment - length%recordAlignment }

func hasRecordAddress(header []byte, id segmentID, offset int) bool {
	return len(header) >= id.getHeaderSize() && binary.LittleEndian.Uint64(header) == uint64(offset)<<32|uint64(id.sequence) &&
		string(header[recordHeaderSize:id.getHeaderSize()]) == id.salt
}

// delimitRecord returns the record at offset without verifying it, or nil if its header is invalid.
func delimitRecord(contents []byte, id segmentID, offset int) []byte {
	rest := contents[offset:]
	if !hasRecordAddress(rest, id, offset) {
		return nil
	}
	length := int64(binary.LittleEndian.Uint32(rest[12:]))
	if length < int64(id.getHeaderSize()) || length > int64(len(rest)) {
		return nil
	}
	return rest[:length]
}

// findRecord returns the record at offset, or nil if there is none with a valid checksum.
func findRecord(contents []byte, id segmentID, offset int) []byte {
	encoded := delimitRecord(contents, id, offset)
	if encoded == nil || binary.LittleEndian.Uint32(encoded[8:]) != crc32.Checksum(encoded[12:], checksumTable) {
		return nil
	}
	return encoded
}

// decodeRecord parses a result of findRecord. dataOffset is the index of the entries' data.
func decodeRecord(encoded []byte, id segmentID) (metadata *record, dataOffset int64, err error) {
	dataOffset = int64(id.getHeaderSize()) + int64(binary.LittleEndian.Uint32(encoded[16:]))
	if dataOffset > int64(len(encoded)) {
		return nil, 0, fmt.Errorf("metadata ends at %d in a record of %d bytes", dataOffset, len(encoded))
	}
	metadata = &record{}
	if err := codec.Decode(encoded[id.getHeaderSize():dataOffset], metadata); err != nil {
		return nil, 0, err
	}
	if end := dataOffset + metadata.getDataLength(); end >= int64(len(encoded)) {
		return nil, 0, fmt.Errorf("entries end at %d in a record of %d bytes", end, len(encoded))
	}
	return metadata, dataOffset, nil
}
