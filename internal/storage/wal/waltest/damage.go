// Package waltest damages the end of a closed log, for the simulation and the fault tests.
// It has no state. Nothing else may use the directory during a call.
package waltest

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/simulation/world"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// The layout of a segment and of a record's header, in bytes.
const fileHeaderSize, offsetFieldIndex, lengthFieldIndex, recordHeaderSize = 16, 4, 12, 28

// TailDamage is one way to destroy the last record of a log.
type TailDamage struct {
	Name string
	// edit takes the newest segment and the bounds of its last record. If it is nil, the segment is deleted.
	edit func(contents []byte, start, end int) []byte
}

// TailDamages lists all kinds.
var TailDamages = []TailDamage{
	{"bit in the payload", func(contents []byte, start, end int) []byte { return flipBit(contents, (start+end)/2) }},
	{"bit in the length", func(contents []byte, start, _ int) []byte { return flipBit(contents, start+lengthFieldIndex+1) }},
	{"bit in the address", func(contents []byte, start, _ int) []byte { return flipBit(contents, start) }},
	{"zeroed sector", func(contents []byte, _, end int) []byte {
		lastIndex := len(strings.TrimRight(string(contents[:end]), "\x00")) - 1
		clear(contents[lastIndex-lastIndex%world.SectorBytes : end])
		return contents
	}},
	{"truncated segment", func(contents []byte, start, _ int) []byte { return contents[:start] }},
	{"deleted segment", nil},
}

func flipBit(contents []byte, index int) []byte {
	contents[index] ^= 0x10
	return contents
}

// DamageLog applies d to the log in directory.
func (d TailDamage) DamageLog(fs vfs.FS, directory string) error {
	path, err := FindNewestSegment(fs, directory)
	if err != nil {
		return err
	}
	if d.edit == nil {
		return world.RemoveFile(fs, path)
	}
	return world.EditFile(fs, path, func(contents []byte) []byte {
		start, end := findLastRecord(contents)
		return d.edit(contents, start, end)
	})
}

// DropUnfinishedWrite removes a last record whose sync had not ended when the process was killed. Nothing
// depends on such a record, so its loss is not damage.
func DropUnfinishedWrite(fs vfs.FS, directory string) error {
	path, err := FindNewestSegment(fs, directory)
	if err != nil {
		return err
	}
	durableLength, err := wal.ReadDurableLength(fs, directory)
	if err != nil {
		return err
	}
	return world.EditFile(fs, path, func(contents []byte) []byte {
		if start, end := findLastRecord(contents); start == durableLength {
			clear(contents[start:min(end, len(contents))])
		}
		return contents
	})
}

// FindNewestSegment returns the path of the last segment of the log in directory.
func FindNewestSegment(fs vfs.FS, directory string) (string, error) {
	names, err := fs.List(directory)
	if err != nil {
		return "", err
	}
	return fs.PathJoin(directory, slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") }))), nil
}

// AppendTornRecord adds a record of several sectors, of which only the first has reached the disk, to the log in directory.
func AppendTornRecord(fs vfs.FS, directory string) error {
	path, err := FindNewestSegment(fs, directory)
	if err != nil {
		return err
	}
	return world.EditFile(fs, path, func(contents []byte) []byte {
		start, end := findLastRecord(contents)
		record := slices.Repeat([]byte{0x5a}, 4*world.SectorBytes)
		copy(record, contents[start:start+recordHeaderSize])
		binary.LittleEndian.PutUint32(record[offsetFieldIndex:], uint32(end))
		binary.LittleEndian.PutUint32(record[lengthFieldIndex:], uint32(len(record)))
		contents = append(contents, make([]byte, len(record))...)
		copy(contents[end:], record[:world.SectorBytes-end%world.SectorBytes])
		return contents
	})
}

func findLastRecord(contents []byte) (start, end int) {
	readField := func(index int) int { return int(binary.LittleEndian.Uint32(contents[index:])) }
	for end = fileHeaderSize; end+recordHeaderSize <= len(contents) && readField(end) == readField(fileHeaderSize) && readField(end+offsetFieldIndex) == end; {
		start, end = end, end+readField(end+lengthFieldIndex)
	}
	return start, end
}
