package mvcc

import (
	"cmp"
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
)

// modelShard is two replicas and the full history of the keys that they hold. Only the first
// replica caches and only the second one restarts, yet their bytes must stay equal.
type modelShard struct {
	replicas        [2]*testStore
	history         map[string][]domain.StoredVersion
	compactRevision domain.Revision
	// scopedChunks are the imported chunks that have IsCompactionScoped.
	scopedChunks []*Chunk
	// hasCoarseWatermarks reports that a move or a fold may cause needless expiry.
	hasCoarseWatermarks bool
}

func (m *modelShard) getVersion(key string, revision domain.Revision) (result domain.KeyValue) {
	for _, version := range m.history[key] {
		if version.ModRevision <= revision {
			result = version.KeyValue
		}
	}
	return result.HideTombstone()
}

func (m *modelShard) listLive(span keyspace.Span, revision domain.Revision) (live []domain.KeyValue) {
	for _, key := range slices.Sorted(maps.Keys(m.history)) {
		if version := m.getVersion(key, revision); span.ContainsKey(key) && version.IsLive() {
			live = append(live, version)
		}
	}
	return live
}

func compareEvents(a, b domain.Event) int {
	return cmp.Or(cmp.Compare(a.Current.ModRevision, b.Current.ModRevision), cmp.Compare(a.Current.Key, b.Current.Key))
}

func (m *modelShard) listEvents(span keyspace.Span, after, through domain.Revision) (events []domain.Event) {
	for key, versions := range m.history {
		for _, version := range versions {
			if span.ContainsKey(key) && version.ModRevision > after && version.ModRevision <= through {
				version.HasKeyChecksum = version.HasKeyChecksum && version.IsLive() // ReadChanges reads no tombstone's record.
				events = append(events, domain.Event{Current: version.KeyValue, Previous: m.getVersion(key, version.ModRevision-1)})
			}
		}
	}
	slices.SortFunc(events, compareEvents)
	return events
}

func (m *modelShard) clearSpan(span keyspace.Span) {
	for _, replica := range m.replicas {
		replica.runWriter(func(w *Writer) error { return w.Clear(span) })
	}
	maps.DeleteFunc(m.history, func(key string, _ []domain.StoredVersion) bool { return span.ContainsKey(key) })
	m.hasCoarseWatermarks = true
}

func (m *modelShard) importChunk(chunk *Chunk) { m.importWithRecent(chunk, maxRevision) }

func (m *modelShard) importWithRecent(chunk *Chunk, recentAfter domain.Revision) {
	for _, replica := range m.replicas {
		replica.importWithRecent(chunk, recentAfter)
	}
	if chunk.IsCompactionScoped {
		m.scopedChunks = append(m.scopedChunks, chunk)
	} else {
		m.compactRevision = max(m.compactRevision, chunk.CompactRevision)
	}
}

func (m *modelShard) getCompactRevision(span keyspace.Span) domain.Revision {
	revision := m.compactRevision
	for _, chunk := range m.scopedChunks {
		if chunk.Span.Overlaps(span) {
			revision = max(revision, chunk.CompactRevision)
		}
	}
	return revision
}

type model struct {
	polledSpans []keyspace.Span
	shards      [2]*modelShard
	revision    domain.Revision
	elapsed     time.Duration
	// isCompactionScoped never returns to false, like the format version that it stands for.
	isCompactionScoped bool
}

// toggleKeyChecksums mixes both forms of records in one store.
func (m *model) toggleKeyChecksums(t *rapid.T) {
	for _, replica := range m.drawShard(t).replicas {
		replica.addsKeyChecksums = !replica.addsKeyChecksums
	}
}

// addVersion records a version that the replicas store now.
func (m *modelShard) addVersion(version domain.StoredVersion) {
	version.HasKeyChecksum = m.replicas[0].addsKeyChecksums
	m.history[version.Key] = append(m.history[version.Key], version)
}

var (
	scopeGenerator = rapid.SampledFrom([]string{
		"/r/pods/a/", "/r/pods/a-b/", "/r/pods/c/", "/r/pods/", "/r/nodes/", "/r/x.io/jobs/a/", "/other/", "",
	})
	keyGenerator = rapid.Custom(func(t *rapid.T) string {
		return scopeGenerator.Draw(t, "scope") + rapid.SampledFrom([]string{"k", "k\x00", "k\x01", "kk", "m", "n", "\xff"}).Draw(t, "name")
	})
	boundGenerator = rapid.OneOf(keyGenerator, scopeGenerator)
	spanGenerator  = rapid.OneOf(
		rapid.Map(scopeGenerator, keyspace.NewPrefixSpan),
		rapid.Map(keyGenerator, keyspace.NewKeySpan),
		rapid.Custom(func(t *rapid.T) keyspace.Span {
			first, second := boundGenerator.Draw(t, "first"), boundGenerator.Draw(t, "second")
			return keyspace.Span{Start: min(first, second), End: max(first, second)}
		}))
)

func (m *model) drawShard(t *rapid.T) *modelShard {
	return m.shards[rapid.IntRange(0, 1).Draw(t, "shard")]
}

func drawRevision(t *rapid.T, low, high domain.Revision) domain.Revision {
	return domain.Revision(rapid.Int64Range(int64(low), int64(max(low, high))).Draw(t, "revision"))
}

func (m *model) drawVersion(t *rapid.T, key string, revision domain.Revision, previous domain.KeyValue) domain.StoredVersion {
	var value []byte
	if size := rapid.SampledFrom([]int{0, 1, 5, 200}).Draw(t, "size"); size > 0 {
		value = []byte(strings.Repeat(string(rune('a'+revision%26)), size))
	}
	version := newPut(key, revision, value, previous)
	switch action := rapid.IntRange(0, 3).Draw(t, "action"); {
	case action == 0 && previous.IsLive():
		version.KeyValue = domain.KeyValue{Key: key, ModRevision: revision}
	case action == 1:
		version.Lease, version.Deadline = -7, time.Duration(rapid.IntRange(1, 20).Draw(t, "deadline"))*100*time.Millisecond
	}
	return version
}

func (m *model) appendVersions(t *rapid.T) {
	shard := m.drawShard(t)
	var versions []domain.StoredVersion
	for range rapid.IntRange(1, 20).Draw(t, "count") {
		key := keyGenerator.Draw(t, "key")
		m.revision += drawRevision(t, 1, 3)
		version := m.drawVersion(t, key, m.revision, shard.getVersion(key, m.revision))
		versions = append(versions, version)
		shard.addVersion(version)
	}
	for _, replica := range shard.replicas {
		replica.runWriter(func(w *Writer) error {
			for _, version := range versions {
				previous, err := w.GetLatest(version.Key, true)
				require.NoError(t, err)
				require.Equal(t, shard.getVersion(version.Key, version.ModRevision-1), previous)
				require.NoError(t, w.Append(version, previous))
			}
			key := versions[0].Key
			for _, event := range shard.listEvents(keyspace.NewKeySpan(key), shard.getCompactRevision(keyspace.NewKeySpan(key))-1, m.revision) {
				revision := event.Current.ModRevision
				id := domain.RequestID{Session: 1, Number: uint64(revision)}
				actual, isFound, err := w.FindRequest(key, id, revision-1, func(domain.KeyValue, int) bool { return true })
				require.NoError(t, err)
				require.True(t, isFound)
				actual.Current.HasKeyChecksum = actual.Current.HasKeyChecksum && actual.Current.IsLive()
				require.Equal(t, event, actual)
				_, isFound, err = w.FindRequest(key, id, revision, nil)
				require.NoError(t, err)
				require.False(t, isFound)
			}
			return nil
		})
	}
}

// ingestVersions imports versions at arbitrary revisions, which keys may share.
func (m *model) ingestVersions(t *rapid.T) {
	shard, chunk := m.drawShard(t), &Chunk{}
	for range rapid.IntRange(1, 12).Draw(t, "count") {
		key, low := keyGenerator.Draw(t, "key"), domain.Revision(1)
		if versions := shard.history[key]; len(versions) > 0 {
			low = versions[len(versions)-1].ModRevision + 1
		}
		revision := drawRevision(t, low, m.revision)
		m.revision = max(m.revision, revision)
		version := m.drawVersion(t, key, revision, shard.getVersion(key, revision))
		chunk.Versions = append(chunk.Versions, version)
		shard.addVersion(version)
	}
	shard.importChunk(chunk)
	if rapid.Bool().Draw(t, "isRepeated") {
		shard.importChunk(chunk)
	}
}

func (m *model) copySpan(t *rapid.T) {
	index, span := rapid.IntRange(0, 1).Draw(t, "source"), spanGenerator.Draw(t, "span")
	source, destination := m.shards[index], m.shards[1-index]
	through := drawRevision(t, min(source.compactRevision, m.revision), m.revision)
	maxBytes := rapid.IntRange(0, 2000).Draw(t, "maxBytes")
	destination.clearSpan(span)
	m.isCompactionScoped = m.isCompactionScoped || rapid.Bool().Draw(t, "isCompactionScoped")
	copyTail := func(tail keyspace.Span, target domain.Revision) {
		for through < target {
			chunk, reached, err := source.replicas[0].ExportChanges(tail, through, target, maxBytes)
			require.NoError(t, err)
			require.Greater(t, reached, through)
			chunk.IsCompactionScoped = m.isCompactionScoped
			destination.importWithRecent(chunk, through)
			through = reached
		}
	}
	var cursor []byte
	for step := 0; step == 0 || cursor != nil; step++ {
		// The scan's revision rises between chunks, as it does while the source takes writes.
		recentAfter, target := through, min(through+domain.Revision(rapid.IntRange(0, 3).Draw(t, "advance")), m.revision)
		if exported, isFound := GetExportedSpan(span, cursor); isFound {
			copyTail(exported, target)
		}
		through = target
		chunk, next, err := source.replicas[step%2].Export(span, cursor, through, maxBytes)
		require.NoError(t, err)
		chunk.IsCompactionScoped = m.isCompactionScoped
		destination.importWithRecent(chunk, recentAfter)
		cursor = next
	}
	copyTail(span, m.revision)
	for key, versions := range source.history {
		if span.ContainsKey(key) {
			for _, version := range versions {
				destination.addVersion(version)
			}
		}
	}
}

func (m *model) discardHistory(t *rapid.T) {
	shard := m.drawShard(t)
	shard.compactRevision = drawRevision(t, shard.compactRevision, m.revision)
	if m.elapsed += time.Second; rapid.IntRange(0, 3).Draw(t, "skipDay") == 0 {
		m.elapsed += watermarkLifetime
		m.shards[0].hasCoarseWatermarks, m.shards[1].hasCoarseWatermarks = true, true
	}
	limit, stepCount := rapid.IntRange(1, 20).Draw(t, "limit"), rapid.IntRange(1, 30).Draw(t, "stepCount")
	tracksUntypedKeys := rapid.Bool().Draw(t, "tracksUntypedKeys")
	for _, replica := range shard.replicas {
		replica.tracksUntypedKeys = tracksUntypedKeys
		for step := 0; step < stepCount && !replica.discardStep(shard.compactRevision, limit, m.elapsed); step++ {
			require.Equal(t, shard.compactRevision, replica.GetCompactRevision())
		}
	}
}

func (m *model) checkReads(t *rapid.T, shard *modelShard, store *testStore) {
	key, revision := keyGenerator.Draw(t, "key"), drawRevision(t, shard.compactRevision-1, m.revision)
	request := &wire.ScanRequest{
		Span: spanGenerator.Draw(t, "span"), Revision: revision, WithCount: true, KeysOnly: rapid.Bool().Draw(t, "keysOnly"),
		Limit: rapid.Int64Range(0, 8).Draw(t, "limit"), MaxBytes: rapid.Int64Range(0, 1000).Draw(t, "maxBytes"),
	}
	version, getErr := store.Get(key, revision)
	cached, isCached := store.GetCached(key, revision)
	reply, scanErr := store.Scan(request)
	if revision < shard.getCompactRevision(keyspace.NewKeySpan(key)) {
		require.ErrorIs(t, getErr, ErrCompacted)
		require.False(t, isCached)
	} else {
		require.NoError(t, getErr)
		require.Equal(t, shard.getVersion(key, revision), version)
	}
	if isCached {
		require.Equal(t, version, cached)
	}
	if revision < shard.getCompactRevision(request.Span) {
		require.ErrorIs(t, scanErr, ErrCompacted)
		return
	}
	require.NoError(t, scanErr)
	live := shard.listLive(request.Span, revision)
	require.EqualValues(t, len(live), reply.Count)
	require.Equal(t, request.Limit > 0 && len(reply.KeyValues) < len(live), reply.HasMore)
	require.Equal(t, request.Limit > 0 && len(live) > 0, len(reply.KeyValues) > 0)
	require.LessOrEqual(t, int64(len(reply.KeyValues)), request.Limit)
	for index, actual := range reply.KeyValues {
		if request.KeysOnly {
			live[index].Value = nil
		}
		require.Equal(t, live[index], actual)
	}
	if request.SkipCount = int64(len(reply.KeyValues)) - 1; request.SkipCount > 0 {
		request.Limit, request.WithCount = 1, false
		skipped, err := store.Scan(request)
		require.NoError(t, err)
		require.Equal(t, reply.KeyValues[request.SkipCount:], skipped.KeyValues)
	}
	revision = max(revision, shard.getCompactRevision(keyspace.Span{}))
	reply, err := store.Scan(&wire.ScanRequest{Revision: revision, WithCount: true})
	require.NoError(t, err)
	require.EqualValues(t, len(shard.listLive(keyspace.Span{}, revision)), reply.Count)
}

func (m *model) checkChanges(t *rapid.T, shard *modelShard, store *testStore) {
	request := &wire.ChangesRequest{
		Span: spanGenerator.Draw(t, "span"), After: drawRevision(t, 0, m.revision), MaxBytes: rapid.Int64Range(0, 600).Draw(t, "maxBytes"),
	}
	if rapid.Bool().Draw(t, "hasCompactRevision") {
		request.CompactRevision = drawRevision(t, 0, m.revision)
	}
	compactRevision, through := max(request.CompactRevision, shard.getCompactRevision(request.Span)), drawRevision(t, request.After, m.revision)
	for {
		reply, err := store.ReadChanges(request, through)
		require.NoError(t, err)
		if reply.Status == wire.StatusCompacted {
			require.Greater(t, reply.CompactRevision, request.After+1)
			if prefix := getNarrowestPrefix(testLayout.FindSpanScope(request.Span)); !shard.hasCoarseWatermarks {
				require.NotEmpty(t, shard.listEvents(keyspace.NewPrefixSpan(prefix), request.After, compactRevision-1), "needless expiry")
			}
			return
		}
		slices.SortFunc(reply.Events, compareEvents)
		require.Equal(t, shard.listEvents(request.Span, request.After, reply.Through), reply.Events)
		require.Empty(t, shard.listEvents(request.Span, request.After, min(reply.Through, compactRevision-1)))
		if !reply.HasMore {
			require.Equal(t, through, reply.Through)
			return
		}
		require.Greater(t, reply.Through, request.After)
		request.After = reply.Through
	}
}

func (m *model) checkSummaries(t *rapid.T, shard *modelShard, store *testStore) {
	span, elapsed := spanGenerator.Draw(t, "span"), time.Duration(rapid.IntRange(0, 21).Draw(t, "elapsed"))*100*time.Millisecond
	var expected []domain.KeyValue
	hasDeadlines := false
	for _, version := range shard.listLive(keyspace.Span{}, m.revision) {
		hasDeadlines = hasDeadlines || version.Deadline != 0
		if version.Deadline != 0 && version.Deadline <= elapsed && span.ContainsKey(version.Key) {
			expected = append(expected, domain.KeyValue{Key: version.Key, ModRevision: version.ModRevision})
		}
	}
	expired, err := store.ListExpired(elapsed, 1000, span.ContainsKey)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, expired)
	require.Equal(t, hasDeadlines, store.HasDeadlines())

	blocks, err := store.ListBlocks(span)
	require.NoError(t, err)
	require.Equal(t, span.IsEmpty(), len(blocks) == 0 || blocks[0].Start != span.Start)
	for _, actual := range slices.Backward(blocks) {
		expected := wire.Block{Start: actual.Start}
		for _, version := range shard.listLive(keyspace.Span{Start: actual.Start, End: span.End}, m.revision) {
			expected.KeyCount++
			expected.ByteCount += roundSize(len(version.Key) + len(version.Value))
		}
		require.Equal(t, expected, actual)
		span.End = actual.Start
	}
}

// checkPolledCounts repeats the counts of the same spans, which the store remembers.
func (m *model) checkPolledCounts(t *rapid.T, shard *modelShard, store *testStore) {
	for _, span := range m.polledSpans {
		if revision := drawRevision(t, shard.compactRevision, m.revision); revision >= shard.getCompactRevision(span) {
			reply, err := store.Scan(&wire.ScanRequest{Span: span, Revision: revision, WithCount: true})
			require.NoError(t, err)
			require.EqualValues(t, len(shard.listLive(span, revision)), reply.Count)
		}
	}
}

func (m *model) checkShards(t *rapid.T) {
	for _, shard := range m.shards {
		for _, replica := range shard.replicas {
			m.checkReads(t, shard, replica)
			m.checkChanges(t, shard, replica)
			m.checkSummaries(t, shard, replica)
			m.checkPolledCounts(t, shard, replica)
		}
	}
}

// checkGarbage discards all history and requires that only the live keys remain.
func (m *model) checkGarbage(t *rapid.T, shard *modelShard) {
	store := shard.replicas[0]
	require.Equal(t, store.dumpRecords(keyRange{}), shard.replicas[1].dumpRecords(keyRange{}))
	store.discardAll(m.revision+1, 7, m.elapsed)
	require.Len(t, store.dumpRecords(newTableRange(tableVersions)), len(shard.listLive(keyspace.Span{}, m.revision)))
	require.Empty(t, store.dumpRecords(keyRange{[]byte{tableSegments}, []byte{tableVersions}}))
	require.Empty(t, store.dumpRecords(newTableRange(tableCountPages)))
	require.Empty(t, store.state.clears)
}

func TestStoreMatchesModel(t *testing.T) {
	if seed := flag.Lookup("rapid.seed"); seed.Value.String() == "0" {
		require.NoError(t, seed.Value.Set("1"))
	}
	rapid.Check(t, func(t *rapid.T) {
		m, cache := &model{}, versioncache.NewCache(rapid.SampledFrom([]int64{4 << 10, 16 << 10, 1 << 20}).Draw(t, "cacheSize"), 0)
		m.polledSpans = rapid.SliceOfN(spanGenerator, 3, 3).Draw(t, "polledSpans")
		blockKeyCount := rapid.SampledFrom([]int{1, 2, 5, 16, 100}).Draw(t, "blockKeyCount")
		for index := range m.shards {
			shard := &modelShard{history: map[string][]domain.StoredVersion{}}
			shard.replicas = [2]*testStore{newTestStore(t, blockKeyCount, cache), newTestStore(t, blockKeyCount, nil)}
			countsRecreations := rapid.Bool().Draw(t, "countsRecreations")
			shard.replicas[0].countsRecreations, shard.replicas[1].countsRecreations = countsRecreations, countsRecreations
			defer shard.replicas[0].closeDatabase()
			defer shard.replicas[1].closeDatabase()
			m.shards[index] = shard
		}
		t.Repeat(map[string]func(*rapid.T){
			"":        m.checkShards,
			"append":  m.appendVersions,
			"append2": m.appendVersions,
			"ingest":  m.ingestVersions,
			"copy":    m.copySpan,
			"toggle":  m.toggleKeyChecksums,
			"discard": m.discardHistory,
			"clear":   func(t *rapid.T) { m.drawShard(t).clearSpan(spanGenerator.Draw(t, "span")) },
			"flush":   func(t *rapid.T) { require.NoError(t, m.drawShard(t).replicas[0].db.Flush()) },
			"reopen":  func(t *rapid.T) { m.drawShard(t).replicas[rapid.IntRange(0, 1).Draw(t, "replica")].reopenDatabase() },
			"load": func(t *rapid.T) {
				store := m.drawShard(t).replicas[0]
				for range rapid.IntRange(1, 50).Draw(t, "stepCount") {
					if step := store.TakeCacheStep(); step != nil {
						require.NoError(t, step())
					}
				}
			},
		})
		for _, shard := range m.shards {
			m.checkGarbage(t, shard)
		}
	})
}
