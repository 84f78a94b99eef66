package archive

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

var modelStartTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// model writes an archive with a random history, in which each revision takes one second.
type model struct {
	Archive
	t       *testing.T
	root    string
	random  *rand.Rand
	changes []domain.KeyValue
	hidden  []Interval
	marks   []Mark
	last    *Segment
	bases   []Base
}

func getModelTime(revision domain.Revision) time.Time {
	return modelStartTime.Add(time.Duration(revision) * time.Second)
}

func getModelIndexes(sequence uint64) cluster.IndexSettings {
	return cluster.IndexSettings{Added: []domain.Index{{Name: fmt.Sprint(sequence)}}}
}

func newModel(t *testing.T, seed uint64, key *encryption.Key) *model {
	m := &model{t: t, root: t.TempDir(), random: rand.New(rand.NewPCG(seed, 0))}
	store, err := objectstore.Open(m.root)
	require.NoError(t, err)
	m.Archive, m.last = Archive{store, key}, &Segment{Header: Header{ArchiveID: seed + 1, ClusterID: seed + 100}}
	m.startChain()
	return m
}

func (m *model) publishSegment(segment *Segment) {
	segment.ArchiveID, segment.ClusterID, segment.Sequence, segment.PreviousDigest = m.last.ArchiveID, m.last.ClusterID, m.last.Sequence+1, m.last.Digest
	segment.Ceiling, segment.Indexes = segment.Through+10, getModelIndexes(segment.Sequence)
	upload, err := m.PrepareUpload(segment)
	require.NoError(m.t, err)
	require.NoError(m.t, upload.Publish(m.t.Context()))
	m.last = segment
}

// startChain skips some changes, and takes a base.
func (m *model) startChain() {
	revision := m.last.Through + 10
	m.addChanges(m.last.Through, revision)
	m.marks = append(m.marks, Mark{revision, getModelTime(revision)})
	m.publishSegment(&Segment{Header: Header{StartSequence: m.last.Sequence + 1, After: revision, Through: revision, Marks: m.marks[len(m.marks)-1:]}})
	m.addBase()
}

func (m *model) addChanges(after, through domain.Revision) []domain.KeyValue {
	start := len(m.changes)
	for revision := after + 1; revision <= through; revision += domain.Revision(1 + m.random.IntN(2)) {
		change := domain.KeyValue{Key: fmt.Sprint("key-", m.random.IntN(20)), ModRevision: revision}
		if m.random.IntN(4) > 0 {
			change.Value, change.CreateRevision, change.Version = payload.EncodeWithChecksum(change.Key, bytes.Repeat([]byte{byte(revision)}, 50)), revision, 1
		}
		if change.IsLive() && m.random.IntN(3) == 0 {
			change.Deadline = time.Duration(getModelTime(revision + 1000).UnixNano())
		}
		m.changes = append(m.changes, change)
	}
	return m.changes[start:]
}

// addSegment ends at a mark outside all range deletions, if isComplete.
func (m *model) addSegment(isComplete bool) {
	after := m.last.Through
	if len(m.hidden) > 0 && m.hidden[len(m.hidden)-1].End > after && isComplete {
		m.addSegment(false)
		m.addSegment(true)
		return
	}
	through := after + domain.Revision(1+m.random.IntN(8))
	segment := &Segment{Header: Header{StartSequence: m.last.StartSequence, After: after, Through: through, Marks: []Mark{m.last.GetLastMark()}}, Changes: m.addChanges(after, through)}
	for revision := after + 1; revision <= through; revision++ {
		if m.random.IntN(4) == 0 || (isComplete && revision == through) {
			m.marks = append(m.marks, Mark{revision, getModelTime(revision)})
			segment.Marks = append(segment.Marks, m.marks[len(m.marks)-1])
		}
		if !isComplete && revision < through && m.random.IntN(20) == 0 && FindVisibleRevision(revision, m.hidden) == revision {
			m.hidden = append(m.hidden, Interval{revision, revision + domain.Revision(m.random.IntN(20))})
		}
	}
	for _, interval := range m.hidden {
		if interval.End > after+1 {
			segment.Hidden = append(segment.Hidden, Interval{interval.After, min(interval.End, through+1)})
		}
	}
	m.publishSegment(segment)
}

func (m *model) addSegments(count int) {
	for index := range count {
		m.addSegment(index == count-1)
	}
}

func (m *model) addBase() {
	mark := m.last.GetLastMark()
	manifest := backup.Manifest{ClusterID: m.last.ClusterID, Revision: mark.Revision, Ceiling: m.last.Ceiling, StartTime: mark.Time, Indexes: m.last.Indexes}
	require.NoError(m.t, m.WriteBase(m.t.Context(), m.last.Sequence, manifest, func(yield func([]domain.KeyValue, error) bool) { yield(m.getState(mark), nil) }))
	m.bases = append(m.bases, Base{m.last.Sequence, mark})
}

func (m *model) getState(mark Mark) []domain.KeyValue {
	state := map[string]domain.KeyValue{}
	for _, change := range m.changes {
		if change.Deadline != 0 {
			change.Deadline -= time.Duration(mark.Time.UnixNano())
		}
		if change.ModRevision <= mark.Revision {
			state[change.Key] = change
		}
	}
	maps.DeleteFunc(state, func(_ string, version domain.KeyValue) bool { return !version.IsLive() })
	return slices.SortedFunc(maps.Values(state), func(a, b domain.KeyValue) int { return strings.Compare(a.Key, b.Key) })
}

// restoreState compares the assembled file with the model at the file's revision.
func (m *model) restoreState(target Target) (domain.Revision, error) {
	file, point, err := Assembler{Archive: m.Archive, Target: target, Reporter: clustertest.SilentReporter{}, runBytes: 1000, maxTimeError: time.Hour}.AssembleFile(m.t.Context())
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var objects []domain.KeyValue
	for page, err := range file.ReadPages(paging.StoredValues) {
		require.NoError(m.t, err)
		objects = append(objects, page...)
	}
	expected := Mark{Revision: point.Revision}
	for _, mark := range m.marks {
		if mark.Revision <= point.Revision {
			expected.Time = mark.Time
		}
	}
	require.Equal(m.t, expected, Mark{file.Manifest.Revision, file.Manifest.StartTime})
	require.Equal(m.t, getModelIndexes(point.Sequence), file.Manifest.Indexes)
	require.Equal(m.t, m.getState(expected), objects, "revision %d", point.Revision)
	return point.Revision, nil
}

func (m *model) requireRevision(expected domain.Revision, target Target) {
	m.t.Helper()
	actual, err := m.restoreState(target)
	require.NoError(m.t, err)
	require.Equal(m.t, expected, actual, "target %+v", target)
}
