package archive

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/tools/clusterclient/clustertest"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
)

// newModelWithBases has four bases, each of which is followed by segments.
func newModelWithBases(t *testing.T) *model {
	m := newModel(t, 1, nil)
	for range 3 {
		m.addSegments(3)
		m.addBase()
	}
	m.addSegments(3)
	return m
}

func TestPruneKeepsTheLastIntactBase(t *testing.T) {
	m := newModelWithBases(t)
	damages["truncated"](t, filepath.Join(m.root, m.bases[3].String()), "")
	require.NoError(t, m.Prune(t.Context(), m.last.GetLastMark().Time))
	bases, err := m.ListBases(t.Context())
	require.NoError(t, err)
	require.Equal(t, m.bases[2:], bases)
	m.requireRevision(m.last.Through, Target{})
}

func TestPrunedNameDoesNotAdmitAStalledWriter(t *testing.T) {
	m := newModel(t, 1, nil)
	segment := *m.last
	segment.Sequence++
	stalled, err := m.PrepareUpload(&segment)
	require.NoError(t, err)
	m.addSegments(3)
	m.addBase()
	require.NoError(t, m.Prune(t.Context(), m.last.GetLastMark().Time))
	require.ErrorIs(t, stalled.Publish(t.Context()), ErrOtherWriter)
}

// observedStore calls beforeOpen with the name of each object that is read.
type observedStore struct {
	objectstore.Store
	beforeOpen func(name string) error
}

func (s observedStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := s.beforeOpen(name); err != nil {
		return nil, err
	}
	return s.Store.OpenObject(ctx, name)
}

func TestReadersOutlastAPruneOfTheirBase(t *testing.T) {
	for name, read := range map[string]func(*model){
		"restore": func(m *model) { m.requireRevision(m.last.Through, Target{}) },
		"verify":  func(m *model) { require.NoError(m.t, m.VerifyHistory(m.t.Context(), clustertest.SilentReporter{})) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, nil)
			m.addSegments(4)
			writer := *m
			var once sync.Once
			m.Store = observedStore{m.Store, func(name string) (err error) {
				if name == getSegmentName(2) {
					once.Do(func() {
						writer.addBase()
						err = writer.Prune(t.Context(), writer.last.GetLastMark().Time)
					})
				}
				return err
			}}
			read(m)
		})
	}
}

func TestLocationMayBeUnreadableAsAnObject(t *testing.T) {
	m := newModel(t, 1, nil)
	m.Store = observedStore{m.Store, func(string) error { return os.ErrPermission }}
	require.NoError(t, m.CheckLocation(t.Context()))
}

// promiseRetention adds a last segment that promises every state since the first base for retention.
func (m *model) promiseRetention(retention time.Duration) {
	last := m.last
	m.publishSegment(&Segment{Header: Header{
		StartSequence: last.StartSequence, After: last.Through, Through: last.Through, Marks: []Mark{last.GetLastMark()},
		RetainedSince: m.bases[0].Time, Retention: retention, WriteTime: last.GetLastMark().Time,
	}})
}

func TestVerificationFindsDamageBeforeTheLastBase(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	for name, damage := range damages {
		for _, isBase := range []bool{false, true} {
			m, foreign := newModelWithBases(t), newModel(t, 2, nil)
			m.promiseRetention(century)
			require.NoError(t, m.VerifyHistory(t.Context(), clustertest.SilentReporter{}))
			foreign.addSegments(1)
			objectName, foreignName := getSegmentName(2), getSegmentName(2)
			if isBase {
				objectName, foreignName = m.bases[0].String(), foreign.bases[0].String()
			}
			damage(t, filepath.Join(m.root, objectName), filepath.Join(foreign.root, foreignName))
			m.requireRevision(m.last.Through, Target{})
			require.True(t, IsDamage(m.VerifyHistory(t.Context(), clustertest.SilentReporter{})), "%s %s", name, objectName)
			if name == "missing" {
				_, err := m.CheckHistory(t.Context(), m.last.Header)
				require.True(t, IsDamage(err), objectName)
			}
		}
	}
}

func TestVerificationAcceptsPrunesAndGaps(t *testing.T) {
	m := newModelWithBases(t)
	m.startChain()
	m.addSegments(2)
	m.promiseRetention(m.last.GetLastMark().Time.Sub(m.bases[2].Time))
	require.NoError(t, m.Prune(t.Context(), m.bases[2].Time))
	require.NoError(t, m.VerifyHistory(t.Context(), clustertest.SilentReporter{}))
}
