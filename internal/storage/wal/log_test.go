package wal

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	testDirectory = "/data/wal"
	replicaCount  = 3
)

var testOptions = Options{SegmentSize: 16 << 10, CacheSize: 4 << 10}

type modelReplica struct {
	start     Position // position of the last Reset
	truncated uint64   // highest base that the log may report
	entries   []*raftpb.Entry
	commit    uint64
}

func (r modelReplica) getLastIndex() uint64 { return r.start.Index + uint64(len(r.entries)) }

// model is the expected state of a log.
type model struct {
	replicas [replicaCount]modelReplica
	values   map[string][]byte
}

func createEntry(index, term uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryType(index % 3).Enum(), Data: data}
}

// drawBatch returns a random valid batch and the state after it.
func (m model) drawBatch(random *rand.Rand, term uint64) (Batch, model) {
	m.values = maps.Clone(m.values)
	batch := Batch{Values: map[string][]byte{"term": fmt.Append(nil, term), fmt.Sprint(random.IntN(3)): nil}}
	batch.Values[fmt.Sprint(random.IntN(3))] = fmt.Append(nil, term)
	maps.Copy(m.values, batch.Values)
	for range random.IntN(4) {
		update := Update{Replica: domain.ReplicaID(random.IntN(replicaCount))}
		replica := &m.replicas[update.Replica]
		if update.Remove = random.IntN(40) == 0; update.Remove {
			*replica = modelReplica{}
		}
		if random.IntN(40) == 0 {
			update.Reset = &Position{Index: random.Uint64N(100), Term: term}
			replica.start, replica.truncated, replica.entries = *update.Reset, update.Reset.Index, nil
		}
		if count := random.IntN(4); count > 0 {
			previous := replica.getLastIndex()
			if random.IntN(5) == 0 {
				previous -= random.Uint64N(previous - replica.truncated + 1)
			}
			for offset := range uint64(count) {
				data := []byte(strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(3)*random.IntN(1500)))
				update.Entries = append(update.Entries, createEntry(previous+offset+1, term, data))
			}
			replica.entries = slices.Concat(replica.entries[:previous-replica.start.Index], update.Entries)
		}
		if random.IntN(2) == 0 {
			update.HardState, replica.commit = &raftpb.HardState{Commit: &term}, term
		}
		batch.Updates = append(batch.Updates, update)
	}
	return batch, m
}

func (m model) checkLog(t *testing.T, log *Log) {
	t.Helper()
	for key, value := range m.values {
		require.Equal(t, value, log.GetValue(key))
	}
	for index, replica := range m.replicas {
		id := domain.ReplicaID(index)
		require.Equal(t, replica.commit, log.GetHardState(id).GetCommit())
		base, lastIndex := log.GetBounds(id)
		require.Equal(t, replica.getLastIndex(), lastIndex)
		require.LessOrEqual(t, base.Index, replica.truncated)
		if base.Index > replica.start.Index {
			require.Equal(t, replica.entries[base.Index-replica.start.Index-1].GetTerm(), base.Term)
		} else {
			require.Equal(t, replica.start, base)
		}
		entries, err := log.GetEntries(id, base.Index+1, lastIndex+1, math.MaxUint64)
		require.NoError(t, err)
		isEqual := slices.EqualFunc(replica.entries[base.Index-replica.start.Index:], entries, func(a, b *raftpb.Entry) bool {
			return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() && string(a.Data) == string(b.Data)
		})
		require.True(t, isEqual, "entries of replica %d differ", id)
	}
}

func openLog(t testing.TB, fs vfs.FS) *Log {
	t.Helper()
	log, err := Open(fs, testDirectory, testOptions)
	require.NoError(t, err)
	return log
}

// TestPowerLoss cuts power before a random file operation, keeping a random part of the unsynced
// blocks. The interrupted batch must be applied entirely or not at all.
func TestPowerLoss(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs, expected, term := vfs.NewCrashableMem(), model{values: map[string][]byte{}}, uint64(0)
		for range 20 {
			var crashed *vfs.MemFS
			remaining := random.IntN(120)
			log, err := Open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				if remaining--; remaining >= 0 {
					return nil
				}
				if crashed == nil {
					crashed = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
				}
				return errorfs.ErrInjected
			})), testDirectory, testOptions)
			attempted := expected
			for err == nil {
				expected = attempted
				if id := random.IntN(2 * replicaCount); id < replicaCount {
					replica := &expected.replicas[id]
					replica.truncated += random.Uint64N(replica.getLastIndex() - replica.truncated + 1)
					log.Truncate(domain.ReplicaID(id), replica.truncated)
				}
				term++
				var batch Batch
				batch, attempted = expected.drawBatch(random, term)
				err = log.Write(batch)
			}
			require.ErrorIs(t, err, errorfs.ErrInjected, "seed %d", seed)
			fs = crashed
			recovered := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
			if string(recovered.GetValue("term")) == string(attempted.values["term"]) {
				expected = attempted
			}
			expected.checkLog(t, recovered)
		}
	}
}

func TestReadsFollowWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	log, expected := openLog(t, vfs.NewMem()), model{values: map[string][]byte{}}
	for term := range uint64(300) {
		var batch Batch
		batch, expected = expected.drawBatch(random, term+1)
		require.NoError(t, log.Write(batch))
		expected.checkLog(t, log)
	}
}

func appendEntry(log *Log, index uint64, size int) error {
	return log.Write(Batch{Updates: []Update{{Replica: 1, Entries: []*raftpb.Entry{createEntry(index, 1, make([]byte, size))}}}})
}

func createFilledLog(t testing.TB, entryCount uint64) (*vfs.MemFS, *Log) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	vote := Update{Replica: 2, HardState: &raftpb.HardState{Term: new(uint64(7)), Vote: new(uint64(3))}}
	require.NoError(t, log.Write(Batch{Updates: []Update{vote}, Values: map[string][]byte{"key": []byte("value")}}))
	for index := range entryCount {
		require.NoError(t, appendEntry(log, index+1, 1000))
	}
	return fs, log
}

func overwriteSegment(t testing.TB, fs vfs.FS, sequence uint32, offset int64, data []byte) {
	file, err := fs.OpenReadWrite(fs.PathJoin(testDirectory, formatFileName(sequence, segmentSuffix)), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestDamageCostsTheSmallestUnit(t *testing.T) {
	original, log := createFilledLog(t, 40)
	require.Len(t, log.segments, 3)
	entries := log.replicas[1].entries
	lastRecord := entries[39].address
	for _, damaged := range log.segments {
		for offset := int64(0); offset < damaged.length; offset += 37 {
			fs, address := original.CrashClone(vfs.CrashCloneCfg{}), damaged.startAddress+offset
			overwriteSegment(t, fs, damaged.sequence, offset, []byte{0xa5, 0x5a})
			reopened, err := Open(fs, testDirectory, testOptions)
			index := slices.IndexFunc(entries, func(e storedEntry) bool { return address >= e.address && address < e.address+int64(e.length) })
			switch {
			case address >= lastRecord:
				require.NoError(t, err)
				_, lastIndex := reopened.GetBounds(1)
				require.Equal(t, uint64(39), lastIndex)
			case address >= lastRecord-64:
			case index >= 0 && log.findSegment(entries[index+1].address) == damaged:
				require.NoError(t, err)
				require.Equal(t, []uint64{uint64(index + 1)}, listLostEntries(t, log, reopened))
			case err != nil:
				require.ErrorIs(t, err, ErrCorrupt)
				require.Same(t, log.getActiveSegment(), damaged)
			default:
				for _, lost := range listLostEntries(t, log, reopened) {
					require.Less(t, entries[lost-1].address, damaged.getEndAddress())
				}
			}
		}
	}
	for _, sequence := range []uint32{1, 2} {
		fs := original.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, fs.Remove(log.getPath(formatFileName(sequence, segmentSuffix))))
		require.NotEmpty(t, listLostEntries(t, log, openLog(t, fs)))
		_, err := fs.Stat(log.getPath(ArchivePrefix + formatFileName(1, segmentSuffix)))
		require.Equal(t, sequence == 2, err == nil, "the skipped segment is kept")
	}
	overwriteSegment(t, original, 1, entries[0].address, []byte{1})
	_, err := log.GetEntries(1, 1, 2, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
}

// listLostEntries requires that damaged reports damage, ends where intact does, keeps its votes and
// values, and returns no wrong entry.
func listLostEntries(t *testing.T, intact, damaged *Log) (lost []uint64) {
	require.ErrorIs(t, damaged.TakeDamage(), ErrCorrupt)
	require.Equal(t, intact.replicas[1].getLastPosition(), damaged.replicas[1].getLastPosition())
	require.Equal(t, intact.replicas[2].state, damaged.replicas[2].state)
	require.Equal(t, intact.values, damaged.values)
	for index := uint64(1); index <= intact.replicas[1].getLastIndex(); index++ {
		expected, err := intact.GetEntries(1, index, index+1, 0)
		require.NoError(t, err)
		if actual, err := damaged.GetEntries(1, index, index+1, 0); err != nil {
			lost = append(lost, index)
		} else {
			require.Equal(t, expected[0].Data, actual[0].Data)
			require.Equal(t, expected[0].GetTerm(), actual[0].GetTerm())
		}
	}
	return lost
}

func TestUnknownVersionIsNotCorruption(t *testing.T) {
	fs, _ := createFilledLog(t, 1)
	overwriteSegment(t, fs, 1, 0, encodeFileHeader(formatVersion+1))
	_, err := Open(fs, testDirectory, testOptions)
	require.ErrorContains(t, err, "format version is 3")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestBounds(t *testing.T) {
	_, log := createFilledLog(t, 10)
	log.Truncate(1, 4)
	_, err := log.GetTerm(1, 3)
	require.Equal(t, raft.ErrCompacted, err)
	_, err = log.GetTerm(1, 11)
	require.Equal(t, raft.ErrUnavailable, err)
	_, err = log.GetEntries(1, 4, 6, math.MaxUint64)
	require.Equal(t, raft.ErrCompacted, err)
	_, err = log.GetEntries(1, 5, 12, math.MaxUint64)
	require.Equal(t, raft.ErrUnavailable, err)
	for maxBytes, expectedCount := range map[uint64]int{0: 1, 2500: 2, 1 << 20: 6} {
		entries, err := log.GetEntries(1, 5, 11, maxBytes)
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
	}
	require.ErrorIs(t, appendEntry(log, 12, 1), raft.ErrUnavailable)
	require.ErrorIs(t, appendEntry(log, 4, 1), raft.ErrCompacted)
	require.NoError(t, appendEntry(log, 11, 1))
	require.NoError(t, log.Close())
	require.ErrorIs(t, appendEntry(log, 12, 1), errClosed)
}

func TestRetentionBoundsDiskUseDuringReads(t *testing.T) {
	const keepBytes = 40 << 10
	fs := vfs.NewMem()
	log := openLog(t, fs)
	var reader sync.WaitGroup
	reader.Go(func() {
		for log.GetValue("done") == nil {
			base, lastIndex := log.GetBounds(1)
			if _, err := log.GetEntries(1, base.Index+1, lastIndex+1, math.MaxUint64); err != nil {
				assert.Equal(t, raft.ErrCompacted, err)
			}
		}
	})
	for index := range uint64(1000) {
		require.NoError(t, appendEntry(log, index+1, 1000))
		log.Truncate(1, log.GetRetentionIndex(1, keepBytes))
		require.Less(t, log.GetSize(), keepBytes+2*testOptions.SegmentSize)
	}
	require.NoError(t, log.Write(Batch{Values: map[string][]byte{"done": {}}}))
	reader.Wait()
	require.GreaterOrEqual(t, log.GetSize(), int64(keepBytes))
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	require.LessOrEqual(t, len(names), 6)
}

// FuzzOpen replays a record with a valid checksum and arbitrary contents.
func FuzzOpen(f *testing.F) {
	f.Add(codec.Append(nil, &record{firstSequence: 1, updates: []updateRecord{{replica: 1, entries: []entryRecord{{term: 1}}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs, log := createFilledLog(t, 0)
		metadata := &record{}
		if codec.Decode(data, metadata) == nil {
			data, _ = appendRecord(nil, log.segments[0].segmentID, log.segments[0].length, metadata, nil)
		}
		overwriteSegment(t, fs, 1, log.segments[0].length, data)
		reopened, err := Open(fs, testDirectory, testOptions)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		base, lastIndex := reopened.GetBounds(1)
		_, err = reopened.GetEntries(1, base.Index+1, lastIndex+1, math.MaxUint64)
		require.NotErrorIs(t, err, io.EOF)
	})
}

func BenchmarkWrite(b *testing.B) {
	for _, size := range []int{1500, 24 << 10, 256 << 10} {
		for _, isRecycling := range []bool{false, true} {
			b.Run(fmt.Sprintf("size=%d/recycling=%t", size, isRecycling), func(b *testing.B) {
				log, err := Open(vfs.Default, b.TempDir(), Options{})
				require.NoError(b, err)
				index := uint64(0)
				appendNext := func(size int) {
					index++
					require.NoError(b, appendEntry(log, index, size))
					if isRecycling {
						log.Truncate(1, index)
					}
				}
				for isRecycling && index < 3*defaultSegmentSize/(24<<10) {
					appendNext(24 << 10)
				}
				b.SetBytes(int64(size))
				for b.Loop() {
					appendNext(size)
				}
				require.NoError(b, log.Close())
			})
		}
	}
}
