package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// The forged records cannot be distinguished from durable ones that follow a damaged header.
func TestUnsaltedTornWriteWithForgedRecordsAndNoHeaderIsRefused(t *testing.T) {
	_, err := Open(createTornWrite(t, false, false), testDirectory, newSaltOptions(false))
	require.ErrorIs(t, err, ErrCorrupt)
}

// openWithStaleHint returns a log without a salt, whose end hint follows its second entry.
// losePower closes it, and fills its active segment as if that had been recycled.
func openWithStaleHint(t *testing.T) (log *Log, losePower func()) {
	log = openWithSalt(t, vfs.NewMem(), false)
	writeEntry(t, log, nil)
	require.NoError(t, log.startSegment())
	writeEntry(t, log, nil)
	releasedHint := hint{2, uint64(log.getActiveSegment().length)}
	return log, func() {
		length := log.getActiveSegment().length
		require.NoError(t, log.hintFile.writeHint(0, releasedHint))
		require.NoError(t, log.Close())
		editSecondSegment(t, log, func(contents []byte) []byte {
			return append(contents[:length], forgeRecords(segmentID{}, length, testOptions.SegmentSize)...)
		})
	}
}

func editSecondSegment(t *testing.T, log *Log, edit func([]byte) []byte) {
	require.NoError(t, world.EditFile(log.fs, log.getPath(formatFileName(2, segmentSuffix)), edit))
}

func TestUnsaltedRecycledSegmentKeepsTheEntriesAfterItsHint(t *testing.T) {
	log, losePower := openWithStaleHint(t)
	writeEntry(t, log, nil)
	losePower()
	requireIntactLog(t, openWithSalt(t, log.fs, false), 3)
}

func TestUnsaltedRecycledSegmentReportsADroppedRecordWithoutAnEntry(t *testing.T) {
	log, losePower := openWithStaleHint(t)
	require.NoError(t, log.Write(Batch{Values: map[string][]byte{"key": []byte("value")}}))
	losePower()
	log = openWithSalt(t, log.fs, false)
	require.EqualValues(t, 2, log.getReplica(1).getLastIndex())
	require.NotNil(t, log.GetValue(LostTailKey))
}

func TestUnsaltedRecycledSegmentReportsADamagedLastRecord(t *testing.T) {
	for offset := int64(0); offset < sectorSize; offset++ {
		log, losePower := openWithStaleHint(t)
		start := log.getActiveSegment().length
		writeEntry(t, log, bytes.Repeat([]byte{1}, sectorSize))
		losePower()
		editSecondSegment(t, log, func(contents []byte) []byte {
			contents[start+offset] ^= 2
			return contents
		})
		require.NotNil(t, openWithSalt(t, log.fs, false).GetValue(LostTailKey), "offset %d", offset)
	}
}
