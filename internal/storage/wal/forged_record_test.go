package wal

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	secretKey = "secret"
	forgedKey = "forged"
	// forgedLength is that of each record of forgeRecords.
	forgedLength = 48
)

// forgeRecords returns what a client can compute for the offsets from start to end of segment id: all but the salt.
func forgeRecords(id segmentID, start, end int64) (data []byte) {
	id.salt = string(zeros[:len(id.salt)])
	metadata := &record{firstSequence: id.sequence, values: []valueRecord{{key: forgedKey, value: zeros[:1+saltSize-len(id.salt)]}}}
	for int64(len(data)) < end-start {
		data, _ = appendRecord(data, id, start+int64(len(data)), metadata, nil)
	}
	return data[:end-start]
}

func newSaltOptions(isSalted bool) Options {
	options := testOptions
	options.omitsSalt = !isSalted
	options.GetSecret = func(key string, value []byte) uint64 {
		if key != secretKey {
			return 0
		}
		return binary.LittleEndian.Uint64(value)
	}
	return options
}

func openWithSalt(t *testing.T, fs vfs.FS, isSalted bool) *Log {
	log, err := Open(fs, testDirectory, newSaltOptions(isSalted))
	require.NoError(t, err)
	return log
}

func writeEntry(t *testing.T, log *Log, data []byte) {
	require.NoError(t, log.Write(Batch{
		Updates: []Update{{Replica: 1, Entries: []*raftpb.Entry{createEntry(log.getReplica(1).getLastIndex()+1, 1, data)}}},
		Values:  map[string][]byte{secretKey: []byte("12345678")},
	}))
}

func requireIntactLog(t *testing.T, log *Log, expectedLastIndex uint64) {
	require.Equal(t, expectedLastIndex, log.getReplica(1).getLastIndex())
	require.Nil(t, log.GetValue(forgedKey))
	require.Nil(t, log.GetValue(LostTailKey))
	require.NoError(t, log.TakeDamage())
}

// addFormerContents fills the active segment of a closed log, from gap bytes after its end, as if it had been recycled.
func addFormerContents(t *testing.T, log *Log, gap int64) {
	active := log.getActiveSegment()
	require.NoError(t, world.EditFile(log.fs, log.getPath(formatFileName(active.sequence, segmentSuffix)), func(contents []byte) []byte {
		return append(contents[:active.length+gap], forgeRecords(active.segmentID, active.length+gap, testOptions.SegmentSize)...)
	}))
}

func TestFormerContentsAreNeverRecords(t *testing.T) {
	for gap := int64(0); gap < forgedLength; gap += recordAlignment {
		for _, hintedCount := range []int{3, 1} { // A power loss leaves an earlier hint.
			for _, isSalted := range []bool{true, false} {
				t.Run(fmt.Sprintf("gap %d, hintedCount %d, isSalted %t", gap, hintedCount, isSalted), func(t *testing.T) {
					log := openWithSalt(t, vfs.NewMem(), isSalted)
					writeEntry(t, log, nil)
					require.NoError(t, log.startSegment())
					var releasedHints []hint
					for range 3 {
						writeEntry(t, log, []byte("data"))
						releasedHints = append(releasedHints, hint{2, uint64(log.getActiveSegment().length)})
					}
					require.NoError(t, log.hintFile.writeHint(0, releasedHints[hintedCount-1]))
					require.NoError(t, log.Close())
					addFormerContents(t, log, gap)
					log = openWithSalt(t, log.fs, isSalted)
					if !isSalted { // Nothing distinguishes the forged records from durable ones after the hint.
						require.NotNil(t, log.GetValue(LostTailKey))
						require.NoError(t, log.Write(Batch{Values: map[string][]byte{LostTailKey: nil}}))
					}
					requireIntactLog(t, log, 4)
				})
			}
		}
	}
}

// createTornWrite returns a disk whose log has one entry, and then a torn write with forged records in its data.
func createTornWrite(t *testing.T, isSalted, hasHeader bool) vfs.FS {
	disk := vfs.NewCrashableMem()
	log := openWithSalt(t, disk, isSalted)
	writeEntry(t, log, []byte("data"))
	active := log.getActiveSegment()
	start := active.length
	writeEntry(t, log, make([]byte, 8*sectorSize))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, world.EditFile(disk, log.getPath(formatFileName(1, segmentSuffix)), func(contents []byte) []byte {
		copy(contents[2*sectorSize:], forgeRecords(active.segmentID, 2*sectorSize, 4*sectorSize))
		if !hasHeader {
			clear(contents[start:sectorSize])
		}
		return contents
	}))
	return disk
}

func TestDataOfATornWriteIsNeverARecord(t *testing.T) {
	for _, test := range []struct{ isSalted, hasHeader bool }{{true, true}, {true, false}, {false, true}} {
		requireIntactLog(t, openWithSalt(t, createTornWrite(t, test.isSalted, test.hasHeader), test.isSalted), 1)
	}
}

func TestOnlySaltedSegmentsReuseFiles(t *testing.T) {
	disk, entryCount := vfs.NewMem(), uint64(0)
	for index, isSalted := range []bool{false, true, true} {
		log, hasReusedFile := openWithSalt(t, disk, isSalted), false
		requireIntactLog(t, log, entryCount)
		for range 100 {
			log.Truncate(1, entryCount)
			writeEntry(t, log, make([]byte, 1000))
			entryCount++
			active := log.getActiveSegment()
			require.Equal(t, index > 0, active.salt != "")
			hasReusedFile = hasReusedFile || active.fileSize > active.length+testOptions.SegmentSize/2
		}
		require.Equal(t, index > 0, hasReusedFile)
		require.NoError(t, log.Close())
	}
}
