package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// tailFixture is a log of one replica, whose segments are recycled as early as possible.
type tailFixture struct {
	*Log
	t      *testing.T
	disk   *vfs.MemFS
	random *rand.Rand
	// onSync, if set, replaces the sync of a segment.
	onSync func(path string) error
}

func createTailFixture(t *testing.T, seed uint64, isRecycled bool) *tailFixture {
	f := &tailFixture{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	f.openDisk(vfs.NewCrashableMem())
	for count := f.random.IntN(12); count >= 0 || isRecycled && f.getActiveSegment().sequence < 4; count-- {
		require.NoError(t, f.appendRandomEntry(f.random.IntN(2000)))
	}
	return f
}

func (f *tailFixture) openDisk(disk *vfs.MemFS) {
	f.disk, f.onSync = disk, nil
	f.Log = openLog(f.t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if f.onSync != nil && operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, spareSuffix) {
			return f.onSync(f.getActivePath())
		}
		return nil
	})))
}

func (f *tailFixture) getActivePath() string {
	return f.getPath(formatFileName(f.getActiveSegment().sequence, segmentSuffix))
}

func (f *tailFixture) getLastIndex() uint64 { return f.getReplica(1).getLastIndex() }

func (f *tailFixture) cutPower() { f.openDisk(f.disk.CrashClone(vfs.CrashCloneCfg{})) }

func (f *tailFixture) appendRandomEntry(size int) error {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(f.random.Uint32())
	}
	f.Truncate(1, f.getLastIndex())
	return f.Write(Batch{Updates: []Update{{
		Replica: 1, Entries: []*raftpb.Entry{createEntry(f.getLastIndex()+1, 1, data)}, HardState: &raftpb.HardState{Term: new(uint64(1))},
	}}})
}

// failNextSync appends an entry whose sync fails.
func (f *tailFixture) failNextSync() (write *world.UnsyncedWrite) {
	f.onSync = func(path string) (err error) {
		write, err = world.CaptureUnsyncedWrite(f.disk, path)
		require.NoError(f.t, err)
		return syscall.EIO
	}
	require.ErrorIs(f.t, f.appendRandomEntry(f.random.IntN(3000)), syscall.EIO)
	return write
}

// requireLostTail requires that the edit of the active segment in disk is reported until a Write clears the report.
func (f *tailFixture) requireLostTail(disk *vfs.MemFS, description string, edit func([]byte) []byte) {
	require.NoError(f.t, world.EditFile(disk, f.getActivePath(), edit))
	require.NotNil(f.t, openLog(f.t, disk).GetValue(LostTailKey), description)
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	log := openLog(f.t, disk)
	require.NotNil(f.t, log.GetValue(LostTailKey), description)
	require.NoError(f.t, log.Write(Batch{Values: map[string][]byte{LostTailKey: nil}}))
	require.Nil(f.t, openLog(f.t, disk).GetValue(LostTailKey), description)
}

func TestDamagedTailIsReported(t *testing.T) {
	for _, isRecycled := range []bool{false, true} {
		f := createTailFixture(t, 1, isRecycled)
		for f.getActiveSegment().length%sectorSize > sectorSize/4 {
			require.NoError(t, f.appendRandomEntry(1))
		}
		start := int(f.getActiveSegment().length)
		require.NoError(t, f.appendRandomEntry(2*sectorSize))
		for offset := start; offset < int(f.getActiveSegment().length); offset++ {
			description := fmt.Sprintf("offset %d of the record, isRecycled %t", offset-start, isRecycled)
			flipBits := func(mask byte) func([]byte) []byte {
				return func(contents []byte) []byte {
					contents[offset] ^= mask
					return contents
				}
			}
			f.requireLostTail(f.disk.CrashClone(vfs.CrashCloneCfg{}), description, flipBits(1<<(offset%8)))
			if !isRecycled {
				f.requireLostTail(f.disk.CrashClone(vfs.CrashCloneCfg{}), description, flipBits(0xff))
			}
			if offset%100 != 0 {
				continue
			}
			f.requireLostTail(world.CopyWithPageCache(f.disk), description, flipBits(0xff))
			f.requireLostTail(world.CopyWithPageCache(f.disk), description, func(contents []byte) []byte { return contents[:offset] })
			f.requireLostTail(world.CopyWithPageCache(f.disk), description, func(contents []byte) []byte {
				clear(contents[offset-offset%sectorSize:][:sectorSize])
				return contents
			})
		}
	}
}

func TestMissingLastSegmentIsReported(t *testing.T) {
	fs, log := createFilledLog(t, 40)
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, fs.Remove(log.getPath(formatFileName(log.getActiveSegment().sequence, segmentSuffix))))
	require.NotNil(t, openLog(t, fs).GetValue(LostTailKey))
}

func TestZeroedSectorBeforeATornRecordIsReported(t *testing.T) {
	f := createTailFixture(t, 1, false)
	start := f.getActiveSegment().length
	require.NoError(t, f.appendRandomEntry(2*sectorSize))
	require.NoError(t, f.appendRandomEntry(2*sectorSize))
	end := f.getActiveSegment().length
	f.requireLostTail(f.disk.CrashClone(vfs.CrashCloneCfg{}), "after a power loss", func(contents []byte) []byte {
		clear(contents[(start/sectorSize+1)*sectorSize:][:sectorSize])
		clear(contents[(end/sectorSize-1)*sectorSize:])
		return contents
	})
}

func TestTornWriteIsNotReported(t *testing.T) {
	for seed := range uint64(200) {
		f := createTailFixture(t, seed, seed%2 == 0)
		for range 5 {
			for range f.random.IntN(3) * f.random.IntN(40) {
				require.NoError(t, f.appendRandomEntry(f.random.IntN(2000)))
			}
			lastIndex, write := f.getLastIndex(), f.failNextSync()
			require.NoError(t, write.DropSectors(f.random, 0.4))
			f.openDisk(write.FS)
			require.Nil(t, f.GetValue(LostTailKey), "seed %d", seed)
			require.GreaterOrEqual(t, f.getLastIndex(), lastIndex, "seed %d", seed)
		}
	}
}

func TestWritesAfterAFailedSyncSurviveAPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		f := createTailFixture(t, seed, seed%2 == 0)
		write := f.failNextSync()
		f.openDisk(write.FS)
		for range f.random.IntN(3) {
			require.NoError(t, f.appendRandomEntry(1000))
		}
		lastIndex := f.getLastIndex()
		require.NoError(t, write.DropSectors(f.random, 1))
		f.cutPower()
		require.Equal(t, lastIndex, f.getLastIndex(), "seed %d", seed)
		require.NoError(t, f.TakeDamage(), "seed %d", seed)
	}
}

func TestRecordedCommitIndexNeedsItsEntry(t *testing.T) {
	for position, expectedIndex := range map[Position]uint64{{Index: 2, Term: 1}: 2, {Index: 2, Term: 2}: 0, {Index: 4, Term: 1}: 0} {
		f := &tailFixture{t: t, random: rand.New(rand.NewPCG(1, 0))}
		f.openDisk(vfs.NewCrashableMem())
		for range 3 {
			require.NoError(t, f.appendRandomEntry(1))
		}
		require.NoError(t, f.RecordCommit(1, position))
		f.openDisk(world.CopyWithPageCache(f.disk))
		require.Equal(t, expectedIndex, f.GetHardState(1).GetCommit())
		f.cutPower()
		require.Equal(t, expectedIndex, f.GetHardState(1).GetCommit())
	}
}

// A record's checksum does not cover its address, which may be all that the record has in its first sector.
func TestTornWriteDoesNotValidateAFormerRecordOfARecycledFile(t *testing.T) {
	f := createTailFixture(t, 1, true)
	former := make([]byte, sectorSize)
	isAtFormerRecord := func() bool {
		active := f.getActiveSegment()
		count, _ := active.file.ReadAt(former, active.length)
		return count == sectorSize && (active.length+recordAddressSize)%sectorSize == 0 && int64(binary.LittleEndian.Uint32(former[4:])) == active.length
	}
	for !isAtFormerRecord() {
		require.NoError(t, f.appendRandomEntry(f.random.IntN(50)))
	}
	start, lastIndex := f.getActiveSegment().length, f.getLastIndex()
	require.NoError(t, f.appendRandomEntry(1))
	disk := f.disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, world.EditFile(disk, f.getActivePath(), func(contents []byte) []byte {
		copy(contents[start+recordAddressSize:], former[recordAddressSize:])
		return contents
	}))
	f.openDisk(disk)
	require.Equal(t, lastIndex, f.getLastIndex())
	require.Nil(t, f.GetValue(LostTailKey))
}

func TestDamagedRecordWithinOneSectorIsReportedAfterAPowerLoss(t *testing.T) {
	f := createTailFixture(t, 1, true)
	for f.getActiveSegment().length%sectorSize > sectorSize/4 {
		require.NoError(t, f.appendRandomEntry(1))
	}
	require.NoError(t, f.appendRandomEntry(100))
	f.requireLostTail(f.disk.CrashClone(vfs.CrashCloneCfg{}), "50 zeroed bytes", func(contents []byte) []byte {
		clear(contents[f.getActiveSegment().length-60:][:50])
		return contents
	})
}

// In a short file, recoverTail would take the last bytes of the former contents for a damaged record.
func TestShortSegmentIsNotRecycled(t *testing.T) {
	for size := 1000; size < 1200; size += recordAlignment {
		disk := vfs.NewCrashableMem()
		log := openWithSalt(t, disk, false)
		writeEntry(t, log, bytes.Repeat([]byte{1}, size))
		require.NoError(t, log.Close())
		for log = openWithSalt(t, disk, true); log.getActiveSegment().sequence < 3 || log.getActiveSegment().length < 1500; {
			log.Truncate(1, log.getReplica(1).getLastIndex())
			if writeEntry(t, log, nil); log.getActiveSegment().sequence == 3 {
				requireIntactLog(t, openWithSalt(t, disk.CrashClone(vfs.CrashCloneCfg{}), true), log.getReplica(1).getLastIndex())
			}
		}
	}
}
