package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
)

// addEmptySegment repeats the last revision.
func (m *model) addEmptySegment(isStopped bool) {
	last := m.last
	m.publishSegment(&Segment{Header: Header{
		StartSequence: last.StartSequence, After: last.Through, Through: last.Through, Marks: []Mark{last.GetLastMark()}, Hidden: last.Hidden, IsStopped: isStopped,
	}})
}

func (m *model) replayToEnd(start Point) ReplayResult {
	result, err := m.ReplayToEnd(m.t.Context(), start, nil)
	require.NoError(m.t, err)
	return result
}

func TestReplayReportsACleanStopAndPendingChanges(t *testing.T) {
	m := newModel(t, 1, nil)
	start := m.last.getEndPoint()
	m.addSegments(3)
	require.False(t, m.replayToEnd(start).IsStopped)
	require.Contains(t, m.replayToEnd(start).DescribeEnd(), "any write after "+formatTime(m.last.GetLastMark().Time))

	m.addEmptySegment(true)
	end := m.last.getEndPoint()
	for _, point := range []Point{start, end} {
		result := m.replayToEnd(point)
		require.True(t, result.IsStopped)
		require.False(t, result.HasPendingChanges())
		require.Equal(t, end, result.Point)
	}

	through := end.Revision + 2
	m.publishSegment(&Segment{
		Header:  Header{StartSequence: 1, After: end.Revision, Through: through, Marks: []Mark{m.last.GetLastMark()}, Hidden: []Interval{{end.Revision, through + 1}}},
		Changes: []domain.KeyValue{{Key: "put", CreateRevision: through - 1, ModRevision: through - 1, Version: 1}, {Key: "deleted", ModRevision: through}},
	})
	m.addEmptySegment(true)
	result := m.replayToEnd(start)
	require.Equal(t, end, result.Point)
	require.False(t, result.IsStopped)
	require.True(t, result.HasPendingChanges())
	require.Equal(t, []domain.Revision{through - 1, through}, []domain.Revision{result.LastPutRevision, result.LastChangeRevision})
}

// unorderedStore lists every name in a random order.
type unorderedStore struct {
	objectstore.Store
	random *rand.Rand
}

func (s unorderedStore) ListObjects(ctx context.Context, directory, _ string) ([]string, error) {
	names, err := s.Store.ListObjects(ctx, directory, "")
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names, err
}

func TestArchiveIgnoresTheOrderOfListings(t *testing.T) {
	m := newModel(t, 1, nil)
	m.Store = unorderedStore{m.Store, m.random}
	for range 5 {
		m.addSegments(3)
		m.addBase()
	}
	m.addSegments(3)
	m.requireRevision(m.last.Through, Target{})
	lastSequence, head, err := m.FindHead(t.Context())
	require.NoError(t, err)
	require.Equal(t, []uint64{m.last.Sequence, m.last.Sequence}, []uint64{lastSequence, head.Sequence})
	require.NoError(t, m.Prune(t.Context(), m.bases[3].Time))
	bases, err := m.ListBases(t.Context())
	require.NoError(t, err)
	require.Equal(t, m.bases[3:], bases)
}

func TestPrintedOldestTimeIsRestorable(t *testing.T) {
	m := newModel(t, 1, nil)
	require.NoError(t, os.Remove(m.root+"/"+m.bases[0].String()))
	m.last.Marks[0].Time = m.last.Marks[0].Time.Add(123456 * time.Microsecond)
	m.addBase()
	_, err := m.restoreState(Target{Time: modelStartTime})
	require.Error(t, err)
	oldestTime, err := time.Parse(time.RFC3339, regexp.MustCompile(`\((\S+)\)$`).FindStringSubmatch(err.Error())[1])
	require.NoError(t, err)
	m.requireRevision(m.last.Through, Target{Time: oldestTime})
}

func TestTimeThatTheLogDoesNotDateIsRefused(t *testing.T) {
	m := newModel(t, 1, nil)
	before := m.last.GetLastMark()
	after := Mark{before.Revision + 40, getModelTime(before.Revision + 40)}
	m.publishSegment(&Segment{
		Header: Header{StartSequence: 1, After: before.Revision, Through: after.Revision, Marks: []Mark{before, after}}, Changes: m.addChanges(before.Revision, after.Revision),
	})
	assembler := Assembler{Archive: m.Archive, Target: Target{Time: after.Time.Add(-time.Second)}, Reporter: clustertest.SilentReporter{}}
	_, _, err := assembler.AssembleFile(t.Context())
	require.ErrorContains(t, err, fmt.Sprintf("pass --revision %d", before.Revision))
	assembler.Target.Time = before.Time.Add(time.Second)
	file, _, err := assembler.AssembleFile(t.Context())
	require.NoError(t, err)
	file.Close()
}
