package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// testComparer ends a prefix at the first zero byte.
var testComparer = func() *pebble.Comparer {
	result := *pebble.DefaultComparer
	result.Split = func(key []byte) int {
		if index := bytes.IndexByte(key, 0); index >= 0 {
			return index + 1
		}
		return len(key)
	}
	result.ImmediateSuccessor = func(buffer, prefix []byte) []byte {
		return append(append(buffer, bytes.TrimSuffix(prefix, []byte{0})...), 1)
	}
	return &result
}()

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func newTestOptions(fs vfs.FS) *pebble.Options {
	return &pebble.Options{
		FS: fs, Comparer: testComparer, DisableWAL: true, Logger: silentLogger{pebble.DefaultLogger},
		MemTableSize: 64 << 10, MemTableStopWritesThreshold: 1 << 16,
	}
}

func openTestDB(t *testing.T, fs vfs.FS, pool *Pool) *DB {
	db, err := Open("", newTestOptions(fs), pool)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

// model applies the same operations to a DB and to plain Pebble.
type model struct {
	t           *testing.T
	random      *rand.Rand
	prefixCount int
	actual      *DB
	expected    *pebble.DB
	isDrainHeld bool
}

func (m *model) drawPrefix() []byte {
	return fmt.Appendf(nil, "%d\x00", m.random.IntN(m.prefixCount))
}

func (m *model) drawKey() []byte { return append(m.drawPrefix(), byte('a'+m.random.IntN(12))) }

func (m *model) drawBounds() (lower, upper []byte) {
	lower, upper = m.drawPrefix(), m.drawPrefix()
	if bytes.Compare(lower, upper) > 0 {
		return upper, lower
	}
	return lower, upper
}

func (m *model) commitBatch() {
	actual, expected := m.actual.NewBatch(), m.expected.NewBatch()
	for range max(m.random.IntN(30)-26, 0) {
		lower, upper := m.drawKey(), m.drawKey()
		actual.DeleteRange(lower, upper)
		if bytes.Compare(lower, upper) < 0 {
			require.NoError(m.t, expected.DeleteRange(lower, upper, nil))
		}
	}
	for range m.random.IntN(4 + m.prefixCount/2) {
		if key := m.drawKey(); m.random.IntN(3) == 0 {
			actual.Delete(key)
			require.NoError(m.t, expected.Delete(key, nil))
		} else {
			repeatCount := m.random.IntN(3)
			if m.random.IntN(500) == 0 {
				repeatCount = m.random.IntN(chunkSize / 4)
			}
			value := bytes.Repeat(fmt.Append(nil, m.random.Uint32()), repeatCount)
			actual.Set(key, value[:len(value)/2], value[len(value)/2:])
			require.NoError(m.t, expected.Set(key, value, nil))
		}
	}
	require.NoError(m.t, actual.Commit())
	require.NoError(m.t, expected.Commit(pebble.NoSync))
	if !m.isDrainHeld && m.random.IntN(50) == 0 {
		require.NoError(m.t, m.actual.Flush())
	}
}

// compareIterators also commits a batch, which the iterators must not see.
func (m *model) compareIterators(actualSource Reader, expectedSource pebble.Reader) {
	options := &pebble.IterOptions{}
	if m.random.IntN(2) == 0 {
		options.LowerBound, options.UpperBound = m.drawBounds()
	}
	original, err := actualSource.NewIter(&pebble.IterOptions{})
	require.NoError(m.t, err)
	expected, err := expectedSource.NewIter(options)
	require.NoError(m.t, err)
	m.commitBatch()
	actual, err := original.Clone(options)
	require.NoError(m.t, err)
	for range 12 {
		m.compareTraversals(actual, expected)
	}
	require.NoError(m.t, original.Close())
	require.NoError(m.t, actual.Close())
	require.NoError(m.t, expected.Close())
}

func (m *model) compareTraversals(actual *Iterator, expected *pebble.Iterator) {
	comparePositions := func(operation string, isActualValid, isExpectedValid bool) {
		if isActualValid != isExpectedValid || actual.Valid() != isExpectedValid ||
			(isExpectedValid && (!bytes.Equal(actual.Key(), expected.Key()) || !bytes.Equal(actual.Value(), expected.Value()))) {
			m.t.Fatalf("%s returned %v at %q, expected %v at %q with the same value", operation, isActualValid, actual.Key(), isExpectedValid, expected.Key())
		}
	}
	if m.random.IntN(12) == 0 {
		lower, upper := m.drawBounds()
		actual.SetBounds(lower, upper)
		expected.SetBounds(lower, upper)
	}
	key, choice := m.drawKey(), m.random.IntN(5)
	isInBounds := bytes.Compare(key, actual.lower) >= 0 && (actual.upper == nil || bytes.Compare(key, actual.upper) < 0)
	switch {
	case choice == 0:
		comparePositions("SeekLT", actual.SeekLT(key), expected.SeekLT(key))
	case choice == 1:
		comparePositions("First", actual.First(), expected.First())
	case choice == 2 || !isInBounds:
		comparePositions("SeekGE", actual.SeekGE(key), expected.SeekGE(key))
	default:
		comparePositions("SeekPrefixGE", actual.SeekPrefixGE(key), expected.SeekPrefixGE(key))
	}
	for count := 0; count < 30 && expected.Valid(); count++ {
		switch {
		case choice == 0:
			comparePositions("Prev", actual.Prev(), expected.Prev())
		case m.random.IntN(3) == 0:
			comparePositions("NextPrefix", actual.NextPrefix(), expected.NextPrefix())
		default:
			comparePositions("Next", actual.Next(), expected.Next())
		}
	}
}

func newModel(t *testing.T, seed uint64, prefixCount int, poolLimit int64) *model {
	expected, err := pebble.Open("", newTestOptions(vfs.NewMem()))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, expected.Close()) })
	random := rand.New(rand.NewPCG(seed, uint64(prefixCount)))
	return &model{t: t, random: random, prefixCount: prefixCount, actual: openTestDB(t, vfs.NewMem(), NewPool(poolLimit)), expected: expected}
}

func (m *model) runSteps(count int) {
	for range count {
		actualSnapshot, expectedSnapshot := m.actual.NewSnapshot(), m.expected.NewSnapshot()
		m.compareIterators(m.actual, m.expected)
		m.compareIterators(m.actual, m.expected)
		m.compareIterators(actualSnapshot, expectedSnapshot)
		m.compareRecords(actualSnapshot, expectedSnapshot)
		require.NoError(m.t, actualSnapshot.Close())
		require.NoError(m.t, expectedSnapshot.Close())
	}
}

func TestIteratorsAgreeWithPebble(t *testing.T) {
	// The largest key space fills both runs of an index, and the smallest pool drains all the time.
	for _, prefixCount := range []int{2, 10, 100, 3000} {
		for _, poolLimit := range []int64{1 << 10, 64 << 10, 64 << 20} {
			t.Run(fmt.Sprintf("prefixes=%d,pool=%d", prefixCount, poolLimit), func(t *testing.T) {
				newModel(t, uint64(poolLimit), prefixCount, poolLimit).runSteps(min(30_000/prefixCount, 50))
			})
		}
	}
}

func TestIteratorsAgreeWithPebbleWhileABufferDrains(t *testing.T) {
	for seed := range uint64(40) {
		m := newModel(t, seed, 20, 1<<20)
		m.runSteps(5)
		require.NoError(t, m.actual.Flush())
		m.isDrainHeld = true
		m.runSteps(5)
		m.actual.active, m.actual.draining = nil, m.actual.active
		m.runSteps(8)
	}
}
