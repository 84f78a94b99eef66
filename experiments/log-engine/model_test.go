package logengine

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

var testOptions = Options{Layout: keyspace.Layout{Prefix: "/r"}, SegmentBytes: 8 << 10, BlockKeyCount: 8}

// history is the reference model: element i is the event at revision i+1.
type history []domain.Event

func (h history) getState(revision domain.Revision) map[string]domain.KeyValue {
	state := map[string]domain.KeyValue{}
	for _, event := range h[:revision] {
		if state[event.Current.Key] = event.Current; !event.Current.IsLive() {
			delete(state, event.Current.Key)
		}
	}
	return state
}

func drawKey(random *rand.Rand) string {
	return fmt.Sprintf("/r/type%d/namespace%d/%d", random.IntN(2), random.IntN(4), random.IntN(1+random.IntN(60)))
}

func drawSpan(random *rand.Rand) keyspace.Span {
	key := drawKey(random)
	scope := testOptions.Layout.ParseScope(key)
	return []keyspace.Span{{}, {Start: key}, {Start: key, End: drawKey(random)}, keyspace.NewKeySpan(key),
		keyspace.NewPrefixSpan(scope.Type), keyspace.NewPrefixSpan(scope.Namespace)}[random.IntN(6)]
}

// generateHistory alternates between phases of growth and of deletion, so that blocks split and empty.
func generateHistory(random *rand.Rand, length int) (events history) {
	state := map[string]domain.KeyValue{}
	for index := range length {
		key := drawKey(random)
		previous, current := state[key], domain.KeyValue{Key: key, ModRevision: domain.Revision(index + 1)}
		if delete(state, key); random.IntN(10) >= []int{2, 2, 9}[index/1500%3] {
			current.Value = fmt.Appendf(nil, "%0*d", random.IntN(80), index)
			if current.Version, current.CreateRevision = previous.Version+1, previous.CreateRevision; !previous.IsLive() {
				current.CreateRevision = current.ModRevision
			}
			if random.IntN(3) == 0 {
				current.Lease, current.Deadline = 7, 1+time.Duration(random.Int64N(int64(5*time.Second)))
			}
			state[key] = current
		}
		events = append(events, domain.Event{Current: current, Previous: previous})
	}
	return events
}

func getRequestID(event domain.Event) domain.RequestID {
	return domain.RequestID{Session: 1, Number: uint64(event.Current.ModRevision)}
}

func applyStep(t *testing.T, s *Store, events history, random *rand.Rand) {
	remaining := events[s.GetLastRevision():]
	require.NoError(t, s.Apply(func(w *Writer) error {
		for _, event := range remaining[:min(1+random.IntN(30), len(remaining))] {
			previous, err := w.GetLatest(event.Current.Key, true)
			require.NoError(t, err)
			require.Equal(t, event.Previous, previous)
			require.NoError(t, w.Append(domain.StoredVersion{KeyValue: event.Current, Request: getRequestID(event)}, previous))
		}
		since := s.GetCompactRevision()
		expected := events[int(since)+random.IntN(int(s.GetLastRevision()-since))]
		actual, _, err := w.FindRequest(expected.Current.Key, getRequestID(expected), since)
		require.Equal(t, expected, actual)
		return err
	}))
	require.NoError(t, s.Apply(func(w *Writer) error {
		_, err := w.Discard(s.GetLastRevision()-domain.Revision(100+random.IntN(2000)), 1+random.IntN(60), 0)
		return err
	}))
}

// checkReads compares one read of each kind with events. It is safe while the writer runs.
func checkReads(t *testing.T, s *Store, events history, random *rand.Rand) {
	revision := min(domain.Revision(len(events)), max(0, s.GetCompactRevision()+domain.Revision(random.IntN(400)-20)))
	state, span, isCompacted := events.getState(revision), drawSpan(random), revision < s.GetCompactRevision()
	checkError := func(err error) bool {
		if errors.Is(err, ErrCompacted) {
			assert.Less(t, revision, s.GetCompactRevision())
			return false
		}
		return assert.NoError(t, err) && assert.False(t, isCompacted)
	}
	for range 10 {
		key := drawKey(random)
		if actual, err := s.Get(key, revision); checkError(err) {
			assert.Equal(t, state[key], actual)
		}
	}
	expectedPage, limit, skipCount := &wire.ScanReply{}, 1+random.Int64N(100), random.Int64N(3)
	for _, key := range slices.Sorted(maps.Keys(state)) {
		if span.ContainsKey(key) {
			if expectedPage.Count++; expectedPage.Count > skipCount && expectedPage.Count <= skipCount+limit {
				expectedPage.KeyValues = append(expectedPage.KeyValues, state[key])
			}
		}
	}
	expectedPage.Count = max(0, expectedPage.Count-skipCount)
	expectedPage.HasMore = expectedPage.Count > limit
	if actual, err := s.Scan(&wire.ScanRequest{Span: span, Revision: revision, Limit: limit, SkipCount: skipCount, WithCount: true}); checkError(err) {
		assert.Equal(t, expectedPage, actual)
	}
	var expected, actual []domain.Event
	for _, event := range events[revision:] {
		if span.ContainsKey(event.Current.Key) {
			expected = append(expected, event)
		}
	}
	for request := (wire.ChangesRequest{Span: span, After: revision, MaxBytes: 2000}); int(request.After) < len(events); {
		reply, err := s.ReadChanges(&request, domain.Revision(len(events)))
		if !assert.NoError(t, err) || reply.Status == wire.StatusCompacted {
			assert.Less(t, request.After+1, s.GetCompactRevision())
			return
		}
		actual, request.After = append(actual, reply.Events...), reply.Through
	}
	assert.Equal(t, expected, actual)
}

func checkExpiry(t *testing.T, s *Store, events history, elapsed time.Duration) {
	var expected []domain.KeyValue
	for key, version := range events.getState(s.GetLastRevision()) {
		if version.Deadline != 0 && version.Deadline <= elapsed {
			expected = append(expected, domain.KeyValue{Key: key, ModRevision: version.ModRevision})
		}
	}
	actual, err := s.ListExpired(elapsed, 1000, func(string) bool { return true })
	require.NoError(t, err)
	require.ElementsMatch(t, expected, actual)
}

// TestModel also reopens the store without a flush and replays the lost events, as the Raft log would.
func TestModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, directory, options := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), testOptions
			options.UseMmap = seed%2 == 1
			events := generateHistory(random, 20_000)
			s, err := Open(directory, options)
			require.NoError(t, err)
			for int(s.GetLastRevision()) < len(events) && !t.Failed() {
				applyStep(t, s, events, random)
				if seed%4 != 0 && random.IntN(40) == 0 {
					require.NoError(t, s.Close())
					s, err = Open(directory, options)
					require.NoError(t, err)
				}
				if checkReads(t, s, events[:s.GetLastRevision()], random); random.IntN(10) == 0 {
					checkExpiry(t, s, events, time.Duration(random.Int64N(int64(6*time.Second))))
				}
			}
			require.True(t, slices.ContainsFunc(s.segments, func(g *segment) bool { return g.IsBase }), "expected a segment of relocated records")
			require.Less(t, len(s.segments), 80)
			require.NoError(t, s.Close())
		})
	}
}

func TestConcurrentReaders(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	events := generateHistory(random, 20_000)
	s, err := Open(t.TempDir(), testOptions)
	require.NoError(t, err)
	var committed atomic.Int64
	var group sync.WaitGroup
	for seed := range uint64(3) {
		group.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 2)); int(committed.Load()) < len(events) && !t.Failed(); {
				checkReads(t, s, events[:committed.Load()], random)
			}
		})
	}
	for int(committed.Load()) < len(events) {
		applyStep(t, s, events, random)
		committed.Store(int64(s.GetLastRevision()))
	}
	group.Wait()
	require.NoError(t, s.Close())
}

func TestDetectsEachAlteredByte(t *testing.T) {
	directory := t.TempDir()
	s, err := Open(directory, testOptions)
	require.NoError(t, err)
	version := domain.KeyValue{Key: "/r/a/b/c", Value: []byte("value"), CreateRevision: 1, ModRevision: 1, Version: 1}
	require.NoError(t, s.Apply(func(w *Writer) error { return w.Append(domain.StoredVersion{KeyValue: version}, domain.KeyValue{}) }))
	require.NoError(t, errors.Join(s.Flush(), s.Close()))
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := range data {
			altered := slices.Clone(data)
			altered[offset] ^= 1
			require.NoError(t, os.WriteFile(path, altered, 0o600))
			if s, err = Open(directory, testOptions); err == nil {
				_, err = s.Get(version.Key, 1)
				require.NoError(t, s.Close())
			}
			require.ErrorIs(t, err, ErrCorrupt, "file %q, offset %d", path, offset)
		}
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}
