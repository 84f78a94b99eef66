package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

func TestUnsaltedTornWriteWithoutItsHeaderIsNoDamage(t *testing.T) {
	log, violation := Open(createTornWrite(t, false, false), testDirectory, newSaltOptions(false))
	if violation == nil {
		violation = log.TakeDamage()
	}
	knownissue.ExpectFailure(t, violation, "before a valid one")
}

// openWithStaleHint returns a log without a salt, whose end hint follows its second entry.
func openWithStaleHint(t *testing.T) (log *Log, losePower func()) {
	log = openWithSalt(t, vfs.NewMem(), false)
	writeEntry(t, log, nil)
	require.NoError(t, log.startSegment())
	writeEntry(t, log, nil)
	releasedHint := hint{2, uint64(log.getActiveSegment().length)}
	return log, func() {
		require.NoError(t, log.hintFile.writeHint(0, releasedHint))
		require.NoError(t, log.Close())
		addFormerContents(t, log, 0)
	}
}

func TestUnsaltedRecycledSegmentKeepsALastRecordWithoutAnEntry(t *testing.T) {
	log, losePower := openWithStaleHint(t)
	require.NoError(t, log.Write(Batch{Values: map[string][]byte{"key": []byte("value")}}))
	losePower()
	log = openWithSalt(t, log.fs, false)
	requireIntactLog(t, log, 2)
	var violation error
	if log.GetValue("key") == nil {
		violation = errors.New("the last record was dropped")
	}
	knownissue.ExpectFailure(t, violation, "was dropped")
}

func TestUnsaltedRecycledSegmentReportsADamagedLastRecord(t *testing.T) {
	log, losePower := openWithStaleHint(t)
	start := log.getActiveSegment().length
	writeEntry(t, log, bytes.Repeat([]byte{1}, sectorSize))
	losePower()
	require.NoError(t, world.EditFile(log.fs, log.getPath(formatFileName(2, segmentSuffix)), func(contents []byte) []byte {
		contents[start+sectorSize/2] ^= 2
		return contents
	}))
	log = openWithSalt(t, log.fs, false)
	var violation error
	if log.getReplica(1).getLastIndex() == 2 && log.GetValue(LostTailKey) == nil && log.TakeDamage() == nil {
		violation = errors.New("the last entry is lost without a report")
	}
	knownissue.ExpectFailure(t, violation, "without a report")
}
