package logengine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// A record is: CRC-32C (4 bytes), request ID (16), header, value. A header is seven varints and the key.
// The footer of a sealed segment repeats all headers and ends with their CRC-32C.
const (
	recordPrefixBytes = 20
	tombstoneFlag     = 1 << 31
	maxSegmentCount   = 1 << 16
	maxRecordCount    = 1 << 16
	maxBatchCount     = 1 << 13
	mappingBytes      = 1 << 28
)

// ErrCorrupt reports a checksum mismatch.
var ErrCorrupt = errors.New("checksum mismatch")

// ErrCompacted reports a read below the compaction revision.
var ErrCompacted = errors.New("revision is below the compaction revision")

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// location addresses a record. The zero value means that there is no version.
type location struct {
	slot, ordinal uint16
	offset        uint32
	sizeAndFlag   uint32
}

func (l location) getSize() int { return int(l.sizeAndFlag &^ tombstoneFlag) }
func (l location) isLive() bool { return l.sizeAndFlag != 0 && l.sizeAndFlag&tombstoneFlag == 0 }

// segmentState is the part of a segment that the manifest stores.
type segmentState struct {
	Number                   uint64
	Slot                     uint16
	RecordCount              int
	RecordBytes, FooterBytes int64
	LiveBytes                int64
	LastRevision             domain.Revision
	// IsBase marks a segment of relocated versions, which are not in revision order.
	IsBase bool
	// DeadBitmap has a bit per discarded or relocated record. Recovery skips those records, so a
	// tombstone need not outlive the older versions of its key.
	DeadBitmap []byte
}

type segment struct {
	segmentState
	file    *os.File
	mapping []byte
	// pending holds the last records, which are not yet written to file.
	pending, footer []byte
}

func (g *segment) isDead(ordinal int) bool { return g.DeadBitmap[ordinal/8]&(1<<(ordinal%8)) != 0 }

func appendHeader(buffer []byte, version *domain.KeyValue) []byte {
	for _, field := range [...]int64{int64(len(version.Key)), int64(len(version.Value)), int64(version.ModRevision),
		int64(version.CreateRevision), version.Version, version.Lease, int64(version.Deadline)} {
		buffer = binary.AppendUvarint(buffer, uint64(field))
	}
	return append(buffer, version.Key...)
}

// decodeHeader requires verified data. The Key aliases data.
func decodeHeader(data []byte) (version domain.KeyValue, headerBytes, valueBytes int) {
	var fields [7]int64
	for index := range fields {
		field, size := binary.Uvarint(data[headerBytes:])
		fields[index], headerBytes = int64(field), headerBytes+size
	}
	key := data[headerBytes:][:fields[0]]
	return domain.KeyValue{Key: unsafe.String(unsafe.SliceData(key), len(key)), ModRevision: domain.Revision(fields[2]),
		CreateRevision: domain.Revision(fields[3]), Version: fields[4], Lease: fields[5], Deadline: time.Duration(fields[6]),
	}, headerBytes + len(key), int(fields[1])
}

func decodeRecord(data []byte) (version domain.StoredVersion, err error) {
	if binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:], crcTable) {
		return version, fmt.Errorf("record of %d bytes: %w", len(data), ErrCorrupt)
	}
	version.Request = domain.RequestID{Session: binary.LittleEndian.Uint64(data[4:]), Number: binary.LittleEndian.Uint64(data[12:])}
	var headerBytes int
	if version.KeyValue, headerBytes, _ = decodeHeader(data[recordPrefixBytes:]); version.IsLive() {
		version.Value = data[recordPrefixBytes+headerBytes : len(data) : len(data)]
	}
	return version, nil
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, crcTable))
}

func verifyChecksum(data []byte, path string) ([]byte, error) {
	end := len(data) - 4
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], crcTable) {
		return nil, fmt.Errorf("file %q: %w", path, ErrCorrupt)
	}
	return data[:end], nil
}

func (g *segment) newLocation(ordinal int, offset int64, size int, isLive bool) location {
	address := location{g.Slot, uint16(ordinal), uint32(offset), uint32(size)}
	if !isLive {
		address.sizeAndFlag |= tombstoneFlag
	}
	return address
}

func (g *segment) appendRecord(version *domain.StoredVersion) location {
	start := len(g.pending)
	buffer := binary.LittleEndian.AppendUint64(append(g.pending, 0, 0, 0, 0), version.Request.Session)
	buffer = appendHeader(binary.LittleEndian.AppendUint64(buffer, version.Request.Number), &version.KeyValue)
	g.footer = append(g.footer, buffer[start+recordPrefixBytes:]...)
	g.pending = append(buffer, version.Value...)
	record := g.pending[start:]
	binary.LittleEndian.PutUint32(record, crc32.Checksum(record[4:], crcTable))
	address := g.newLocation(g.RecordCount, g.RecordBytes, len(record), version.IsLive())
	g.RecordCount++
	g.RecordBytes += int64(len(record))
	g.LiveBytes += int64(len(record))
	g.LastRevision = max(g.LastRevision, version.ModRevision)
	return address
}

func (g *segment) writePending() error {
	if g == nil || len(g.pending) == 0 {
		return nil
	}
	_, err := g.file.WriteAt(g.pending, g.RecordBytes-int64(len(g.pending)))
	g.pending = g.pending[:0]
	return err
}

func (g *segment) readFooter() ([]byte, error) {
	data := make([]byte, g.FooterBytes)
	if _, err := g.file.ReadAt(data, g.RecordBytes); err != nil {
		return nil, err
	}
	return verifyChecksum(data, g.file.Name())
}

// footerCursor iterates over the records of a sealed segment that are not dead.
type footerCursor struct {
	segment *segment
	data    []byte
	ordinal int
	offset  int64
}

func (c *footerCursor) readNext() (domain.KeyValue, location, bool) {
	for len(c.data) > 0 {
		version, headerBytes, valueBytes := decodeHeader(c.data)
		address := c.segment.newLocation(c.ordinal, c.offset, recordPrefixBytes+headerBytes+valueBytes, version.IsLive())
		c.data, c.ordinal, c.offset = c.data[headerBytes:], c.ordinal+1, c.offset+int64(address.getSize())
		if !c.segment.isDead(c.ordinal - 1) {
			return version, address, true
		}
	}
	return domain.KeyValue{}, location{}, false
}

func (s *Store) openSegment(state segmentState, flags int) (*segment, error) {
	file, err := os.OpenFile(filepath.Join(s.directory, fmt.Sprintf("%010d.segment", state.Number)), flags, 0o600)
	if err != nil {
		return nil, err
	}
	g := &segment{segmentState: state, file: file}
	err = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	if err == nil && s.options.UseMmap {
		if g.mapping, err = unix.Mmap(int(file.Fd()), 0, mappingBytes, unix.PROT_READ, unix.MAP_SHARED); err == nil {
			err = unix.Madvise(g.mapping, unix.MADV_RANDOM)
		}
	}
	s.slots[g.Slot].Store(g)
	s.segments = append(s.segments, g)
	return g, err
}

func (s *Store) createSegment(isBase bool) (*segment, error) {
	for slot := range s.slots {
		if s.slots[slot].Load() == nil {
			s.lastSegmentNumber++
			state := segmentState{Number: s.lastSegmentNumber, Slot: uint16(slot), IsBase: isBase, DeadBitmap: make([]byte, maxRecordCount/8)}
			g, err := s.openSegment(state, os.O_RDWR|os.O_CREATE|os.O_EXCL)
			if err == nil {
				g.footer = make([]byte, 0, s.options.SegmentBytes/16)
			}
			return g, err
		}
	}
	return nil, fmt.Errorf("all %d segment slots are in use", maxSegmentCount)
}

func (g *segment) closeFile() (err error) {
	if g.mapping != nil {
		err = unix.Munmap(g.mapping)
	}
	return errors.Join(err, g.file.Close())
}

func (g *segment) readBytes(buffer []byte, offset uint32) error {
	if g.mapping != nil {
		copy(buffer, g.mapping[offset:])
		return nil
	}
	_, err := g.file.ReadAt(buffer, int64(offset))
	return err
}

func (s *Store) readRecord(address location) (domain.StoredVersion, error) {
	buffer := make([]byte, address.getSize())
	if err := s.slots[address.slot].Load().readBytes(buffer, address.offset); err != nil {
		return domain.StoredVersion{}, err
	}
	return decodeRecord(buffer)
}

// readRecords uses one allocation, and one read for each sequence of adjacent records. It skips zero locations.
func (s *Store) readRecords(addresses []location, visit func(index int, version domain.KeyValue)) error {
	byteCount := 0
	for _, address := range addresses {
		byteCount += address.getSize()
	}
	buffer := make([]byte, byteCount)
	for index := 0; index < len(addresses); {
		first := addresses[index]
		end, size := index+1, first.getSize()
		if size == 0 {
			index++
			continue
		}
		for ; end < len(addresses) && addresses[end].slot == first.slot && addresses[end].offset == first.offset+uint32(size); end++ {
			size += addresses[end].getSize()
		}
		if err := s.slots[first.slot].Load().readBytes(buffer[:size], first.offset); err != nil {
			return err
		}
		for ; index < end; index++ {
			size = addresses[index].getSize()
			version, err := decodeRecord(buffer[:size])
			if err != nil {
				return err
			}
			visit(index, version.KeyValue)
			buffer = buffer[size:]
		}
	}
	return nil
}
