package mvcc

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
	"github.com/rovana-cloud/kshard/internal/storage/objectindex"
)

const indexedPrefix = "/r/example.com/widgets/"

var (
	testIndexes = []domain.Index{
		{Prefix: indexedPrefix, Name: "spec.owner"}, {Prefix: indexedPrefix, IsLabel: true, Name: "app"}, {Prefix: "/r/pods/", IsLabel: true, Name: "app"},
	}
	testAPIVersions = []string{"example.com/v1", "example.com/v1", "example.com/v1", "example.com/v2"}
	// indexRecords includes all tables of objectindex.
	indexRecords = keyRange{lower: []byte{tableVersions + 1}}
)

// indexModel applies one history to two replicas. The second has no cache, restarts, and suffers altered values.
type indexModel struct {
	t        *testing.T
	random   *rand.Rand
	replicas [2]*testStore
	// history holds the versions of each key in ascending order.
	history                   map[string][]domain.KeyValue
	revision, compactRevision domain.Revision
	catalogVersion            uint64
	// pendingSteps are read but not applied.
	pendingSteps                         []*objectindex.BackfillStep
	indexedListCount, indexedReplayCount int
}

func drawItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func (m *indexModel) runWriters(change func(w *Writer) error) {
	for _, replica := range m.replicas {
		replica.runWriter(change)
	}
}

func (m *indexModel) drawNamespace() string {
	return drawItem(m.random, indexedPrefix, indexedPrefix, indexedPrefix, "/r/pods/") + drawItem(m.random, "a/", "b/", "c/")
}

func (m *indexModel) getLatest(key string) (latest domain.KeyValue) {
	if versions := m.history[key]; len(versions) > 0 {
		latest = versions[len(versions)-1]
	}
	return latest
}

// createVersion adds a put or a tombstone of a key in namespace to the history.
func (m *indexModel) createVersion(namespace string, revision domain.Revision) domain.StoredVersion {
	key := namespace + drawItem(m.random, "k", "k\x00", "k\x01", "k1", "k2", "l", "m", "n")
	object := fmt.Sprintf(`{"apiVersion":%q,"kind":"Widget","metadata":{"labels":{%s}},"spec":{"owner":%s,"padding":"%0*d"}}`,
		drawItem(m.random, testAPIVersions...), drawItem(m.random, ``, `"app":""`, `"app":"x"`, `"app":"y"`, `"app":"z"`),
		drawItem(m.random, `""`, `"x"`, `"x"`, `"y"`, `"z"`, `1.5`), m.random.IntN(300), 0)
	previous := m.getLatest(key)
	version := newPut(key, revision, drawItem(m.random, payload.EncodeWithChecksum(key, []byte(object)), payload.Encode([]byte(object))), previous)
	switch number := m.random.IntN(20); {
	case number < 4 && previous.IsLive():
		version.KeyValue = domain.KeyValue{Key: key, ModRevision: revision}
	case number < 9 && previous.IsLive():
		version.Value = previous.Value
	case number == 9:
		version.Value = payload.EncodeWithChecksum(key, []byte("k8s:enc:aescbc:v1:key:data"))
	}
	m.history[key] = append(m.history[key], version.KeyValue)
	return version
}

func (m *indexModel) writeVersions() {
	var versions []domain.StoredVersion
	for namespace := m.drawNamespace(); len(versions) == 0 || m.random.IntN(4) > 0; {
		m.revision++
		versions = append(versions, m.createVersion(namespace, m.revision))
	}
	m.runWriters(func(w *Writer) error {
		for _, version := range versions {
			if err := appendValue(w, version.Key, version.ModRevision, version.Value, 0); err != nil {
				return err
			}
		}
		return nil
	})
}

// replaceSpan clears a span, and may import another history into it, as a move or a restore does.
func (m *indexModel) replaceSpan() {
	namespace := m.drawNamespace()
	span := keyspace.NewPrefixSpan(drawItem(m.random, namespace, namespace, namespace, namespace, namespace[:len(namespace)-2], "/"))
	m.runWriters(func(w *Writer) error { return w.Clear(span) })
	maps.DeleteFunc(m.history, func(key string, _ []domain.KeyValue) bool { return span.ContainsKey(key) })
	m.pendingSteps = nil // A leader discards a read during which it has released a span.
	revision := 1 + domain.Revision(m.random.Int64N(int64(m.revision)+1))
	for m.random.IntN(4) > 0 {
		chunk := &Chunk{}
		for range 6 {
			revision++
			chunk.Versions = append(chunk.Versions, m.createVersion(namespace, revision))
		}
		m.runWriters(func(w *Writer) error { return w.Import(chunk) })
		m.continueBackfill()
	}
	m.revision = max(m.revision, revision)
}

func (m *indexModel) setIndexes(definitions []domain.Index) {
	m.catalogVersion++
	m.runWriters(func(w *Writer) error {
		return w.SetIndexes(&objectindex.Definitions{CatalogVersion: m.catalogVersion, Indexes: definitions})
	})
	require.Len(m.t, m.replicas[0].GetIndexState().Indexes, len(definitions))
}

// continueBackfill applies the pending steps, of which some may be stale, and reads new ones.
func (m *indexModel) continueBackfill() {
	for _, step := range m.pendingSteps {
		m.runWriters(func(w *Writer) error { return w.BackfillIndex(step) })
	}
	m.pendingSteps = m.pendingSteps[:m.random.IntN(min(len(m.pendingSteps), 1)+1)]
	for _, index := range m.replicas[0].GetIndexState().Indexes {
		if index.IsComplete() {
			continue
		}
		page, err := m.replicas[0].Scan(&wire.ScanRequest{Span: index.GetBackfillSpan(), Revision: cluster.MaxRevision, Limit: 5})
		require.NoError(m.t, err)
		m.pendingSteps = append(m.pendingSteps, index.NewBackfillStep(page))
	}
}

// writeOverAlteredValues alters all latest values of the second replica for the duration of a write.
func (m *indexModel) writeOverAlteredValues() {
	var originals []domain.StoredVersion
	for key := range m.history {
		if latest := m.getLatest(key); latest.IsLive() {
			originals = append(originals, domain.StoredVersion{KeyValue: latest})
		}
	}
	storeValues := func(transform func([]byte) []byte) {
		m.replicas[1].runWriter(func(w *Writer) error {
			for _, version := range originals {
				version.Value = transform(version.Value)
				w.RepairVersion(&version)
			}
			return nil
		})
	}
	storeValues(func(value []byte) []byte {
		return []byte(strings.NewReplacer("x", "y", "y", "z").Replace(string(value)))
	})
	m.writeVersions()
	storeValues(slices.Clone)
}

func (m *indexModel) drawHint() *selector.Hint {
	hint := &selector.Hint{APIVersion: drawItem(m.random, "", "example.com/v1", "example.com/v2", "example.com/v3")}
	for range 1 + m.random.IntN(2) {
		hint.Requirements = append(hint.Requirements, selector.Requirement{
			Attribute: drawItem(m.random, testIndexes[0].GetAttribute(), testIndexes[1].GetAttribute(), kubeobject.Attribute{IsLabel: true, Name: "other"}),
			Values:    drawItem(m.random, nil, []string{""}, []string{"x"}, []string{"y"}, []string{"z", "x", "z"}),
			IsNegated: m.random.IntN(8) == 0, MatchesAbsent: m.random.IntN(3) == 0,
		})
	}
	return hint
}

// checkList compares the pages of a list at a retained revision with the filtered history.
func (m *indexModel) checkList() {
	namespace, replica := m.drawNamespace(), drawItem(m.random, m.replicas[:]...)
	request := wire.ScanRequest{
		Span: keyspace.NewPrefixSpan(drawItem(m.random, namespace, indexedPrefix, indexedPrefix, "/r/")), Hint: m.drawHint(), Limit: drawItem[int64](m.random, 1, 3, 100),
		Revision: max(m.compactRevision, m.revision-drawItem(m.random, 0, domain.Revision(m.random.IntN(60)), domain.Revision(m.random.IntN(600)))),
	}
	var expected, actual []string
	for _, key := range slices.Sorted(maps.Keys(m.history)) {
		var visible domain.KeyValue
		for _, version := range m.history[key] {
			if version.ModRevision <= request.Revision {
				visible = version
			}
		}
		if request.Span.ContainsKey(key) && matchVersion(request.Hint, visible) {
			expected = append(expected, fmt.Sprintf("%q at %d", key, visible.ModRevision))
		}
	}
	v := view{db: replica.db}
	cursor, err := objectindex.OpenCursor(&v, request.Span, request.Revision, request.Hint)
	if v.close(&err); cursor != nil && len(expected) > 0 {
		m.indexedListCount++
	}
	require.NoError(m.t, err)
	for hasMore := true; hasMore; {
		reply, err := replica.Scan(&request)
		require.NoError(m.t, err)
		for _, version := range reply.KeyValues {
			actual = append(actual, fmt.Sprintf("%q at %d", version.Key, version.ModRevision))
		}
		if hasMore = reply.HasMore; hasMore {
			request.Span.Start = reply.GetNextKey()
		}
	}
	require.Equal(m.t, expected, actual, "list at revision %d with %+v", request.Revision, request.Hint)
}

// checkReplay requires that the replies for a hint have each event that it matches, unless one of them declines.
func (m *indexModel) checkReplay() {
	hint, replica := m.drawHint(), drawItem(m.random, m.replicas[:]...)
	request := wire.ChangesRequest{
		Span:  keyspace.NewPrefixSpan(drawItem(m.random, m.drawNamespace(), indexedPrefix)),
		After: max(m.revision-domain.Revision(m.random.IntN(drawItem(m.random, 30, 300))), 0),
	}
	unfiltered, err := replica.ReadChanges(&request, m.revision)
	require.NoError(m.t, err)
	var events []domain.Event
	request.Hint, request.MaxBytes = hint, drawItem[int64](m.random, 1, 1000, 0)
	for request.After < m.revision {
		reply, err := replica.ReadChanges(&request, m.revision)
		require.NoError(m.t, err)
		if reply.Through <= request.After {
			require.Empty(m.t, reply.Events)
			return
		}
		events, request.After = append(events, reply.Events...), reply.Through
	}
	require.Equal(m.t, wire.StatusOK, unfiltered.Status)
	isOmittable := func(event domain.Event) bool {
		return !matchVersion(hint, event.Current) && !matchVersion(hint, event.Previous)
	}
	// The histories that replaceSpan imports repeat the revisions of other keys.
	expected := slices.SortedFunc(slices.Values(slices.DeleteFunc(unfiltered.Events, isOmittable)), func(a, b domain.Event) int {
		return cmp.Or(cmp.Compare(a.Current.ModRevision, b.Current.ModRevision), cmp.Compare(a.Current.Key, b.Current.Key))
	})
	require.Equal(m.t, expected, slices.Collect(slices.Values(slices.DeleteFunc(events, isOmittable))), "replay with %+v", hint)
	m.indexedReplayCount += min(len(expected), 1)
}

func matchVersion(hint *selector.Hint, version domain.KeyValue) bool {
	view := new(payload.Viewer).ReadView(version.Key, version.Value)
	return version.IsLive() && hint.MatchView(&view)
}

func (m *indexModel) runStep() {
	switch number := m.random.IntN(100); {
	case number < 35:
		m.writeVersions()
	case number < 70:
		m.checkList()
		m.checkReplay()
	case number < 82:
		m.continueBackfill()
	case number < 85:
		m.replaceSpan()
	case number < 90:
		limit := 1 + m.random.IntN(40)
		m.runWriters(func(w *Writer) error { return w.PurgeIndexes(limit) })
	case number < 95:
		m.compactRevision = max(m.compactRevision, m.revision-domain.Revision(m.random.IntN(200)))
		limit := 1 + m.random.IntN(40)
		require.Equal(m.t, m.replicas[0].discardStep(m.compactRevision, limit, 0), m.replicas[1].discardStep(m.compactRevision, limit, 0))
	case number < 97:
		m.setIndexes(slices.DeleteFunc(slices.Clone(testIndexes), func(domain.Index) bool { return m.random.IntN(4) == 0 }))
	case number < 99:
		m.writeOverAlteredValues()
	default:
		m.replicas[1].reopenDatabase()
	}
}

// checkFinalRecords finishes all background work. Each index must then hold two records for each live key.
func (m *indexModel) checkFinalRecords() {
	m.setIndexes(testIndexes)
	for slices.ContainsFunc(m.replicas[0].GetIndexState().Indexes, func(index objectindex.Index) bool { return !index.IsComplete() }) {
		m.continueBackfill()
	}
	for m.replicas[0].GetIndexState().NeedsPurge() {
		m.runWriters(func(w *Writer) error { return w.PurgeIndexes(7) })
	}
	expectedCount := 1
	for key := range m.history {
		for _, index := range testIndexes {
			if latest := m.getLatest(key); latest.IsLive() && index.GetSpan().ContainsKey(key) {
				expectedCount += 2
			}
		}
	}
	for _, replica := range m.replicas {
		replica.discardAll(m.revision+1, 50, 0)
		require.Len(m.t, replica.dumpRecords(indexRecords), expectedCount)
	}
}

func TestIndexedReadsEqualFilteredHistory(t *testing.T) {
	indexedListCount, indexedReplayCount := 0, 0
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &indexModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), history: map[string][]domain.KeyValue{}}
			m.replicas = [2]*testStore{newTestStore(t, 8, versioncache.NewCache(1<<20, 0)), newTestStore(t, 8, nil)}
			for step := range 600 {
				if m.runStep(); step%20 == 0 {
					require.Equal(t, m.replicas[0].dumpRecords(indexRecords), m.replicas[1].dumpRecords(indexRecords), "index records after step %d", step)
				}
			}
			m.checkFinalRecords()
			m.replicas[0].closeDatabase()
			m.replicas[1].closeDatabase()
			indexedListCount, indexedReplayCount = indexedListCount+m.indexedListCount, indexedReplayCount+m.indexedReplayCount
		})
	}
	require.Greater(t, indexedListCount, 500)
	require.Greater(t, indexedReplayCount, 200)
}

func TestWritesCloseTheUnknownTermsOfRepairedValues(t *testing.T) {
	m := &indexModel{t: t, random: rand.New(rand.NewPCG(1, 0)), history: map[string][]domain.KeyValue{}}
	m.replicas = [2]*testStore{newTestStore(t, 8, versioncache.NewCache(1<<20, 0)), newTestStore(t, 8, nil)}
	defer m.replicas[0].closeDatabase()
	defer m.replicas[1].closeDatabase()
	for range 20 {
		m.writeVersions()
	}
	m.setIndexes(testIndexes)
	for _, index := range m.replicas[0].GetIndexState().Indexes {
		page, err := m.replicas[0].Scan(&wire.ScanRequest{Span: index.GetBackfillSpan(), Revision: cluster.MaxRevision, Limit: 1000, KeysOnly: true})
		require.NoError(t, err)
		step := index.NewBackfillStep(page)
		step.HasAlteredValue = true
		m.runWriters(func(w *Writer) error { return w.BackfillIndex(step) })
	}
	for range 20 {
		m.writeVersions()
		m.checkList()
	}
	m.checkFinalRecords()
}
