package archive

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
)

func TestFormats(t *testing.T) {
	wiretest.CheckFormats(t, wiretest.Samples{"Segment": wiretest.NewZero[Segment]}, "Segment.Digest")
}

func createKey(t *testing.T) *encryption.Key {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, []byte(identity.String()), 0o600))
	key, err := encryption.LoadKey(path)
	require.NoError(t, err)
	return key
}

func TestEveryRevisionAndTimeRestoresTheModelsState(t *testing.T) {
	for seed := range uint64(4) {
		m := newModel(t, seed, []*encryption.Key{nil, createKey(t)}[seed%2])
		m.addSegments(10)
		m.addBase()
		m.addSegments(10)
		require.NotEmpty(t, m.hidden)
		m.requireRevision(m.last.Through, Target{})
		markedRevision := m.bases[0].Revision
		for revision := markedRevision; revision <= m.last.Through; revision++ {
			if slices.ContainsFunc(m.marks, func(mark Mark) bool { return mark.Revision == revision }) {
				markedRevision = revision
			}
			m.requireRevision(FindVisibleRevision(revision, m.hidden), Target{Revision: revision})
			m.requireRevision(FindVisibleRevision(markedRevision, m.hidden), Target{Time: getModelTime(revision)})
		}
		_, err := m.restoreState(Target{Revision: m.bases[0].Revision - 1})
		require.ErrorContains(t, err, fmt.Sprintf("is revision %d", m.bases[0].Revision))
		for _, target := range []Target{{Revision: m.last.Through + 1}, {Time: getModelTime(m.last.Through + 1)}} {
			_, err = m.restoreState(target)
			require.ErrorContains(t, err, fmt.Sprintf("--revision %d", m.last.Through))
		}
	}
}

// damages change the object at path. foreignPath is an object of the same kind in another archive with the same key.
var damages = map[string]func(t *testing.T, path, foreignPath string){
	"missing": func(t *testing.T, path, _ string) { require.NoError(t, os.Remove(path)) },
	"empty":   func(t *testing.T, path, _ string) { require.NoError(t, os.Truncate(path, 0)) },
	"truncated": func(t *testing.T, path, _ string) {
		editFile(t, path, func(data []byte) []byte { return data[:len(data)-1] })
	},
	"altered": func(t *testing.T, path, _ string) {
		editFile(t, path, func(data []byte) []byte {
			data[len(data)-40] ^= 1
			return data
		})
	},
	"foreign": func(t *testing.T, path, foreignPath string) { require.NoError(t, os.Rename(foreignPath, path)) },
}

func editFile(t *testing.T, path string, edit func([]byte) []byte) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, edit(data), 0o600))
}

func TestDamageNamesTheLastRestorableRevision(t *testing.T) {
	for name, damage := range damages {
		for _, key := range []*encryption.Key{nil, createKey(t)} {
			t.Run(fmt.Sprint(name, key != nil), func(t *testing.T) {
				m, foreign := newModel(t, 1, key), newModel(t, 2, key)
				m.addSegments(3)
				intact := m.last
				m.addSegments(3)
				foreign.addSegments(int(m.last.Sequence))
				foreign.addBase()
				segmentName := getSegmentName(intact.Sequence + 1)
				damage(t, filepath.Join(m.root, segmentName), filepath.Join(foreign.root, segmentName))
				_, err := m.restoreState(Target{})
				require.ErrorContains(t, err, segmentName)
				require.ErrorContains(t, err, fmt.Sprintf("--revision %d", intact.Through))
				m.requireRevision(intact.Through, Target{Revision: intact.Through})

				// A base makes later states restorable, and the previous base replaces a damaged one.
				m.addBase()
				m.addSegments(2)
				m.addBase()
				m.addSegments(2)
				damage(t, filepath.Join(m.root, m.bases[2].String()), filepath.Join(foreign.root, foreign.bases[1].String()))
				m.requireRevision(m.last.Through, Target{})
				damage(t, filepath.Join(m.root, m.bases[0].String()), filepath.Join(foreign.root, foreign.bases[0].String()))
				_, err = m.restoreState(Target{Revision: intact.Through})
				require.Error(t, err)
				require.NotContains(t, err.Error(), "--revision")
			})
		}
	}
}

func TestGapEndsAChain(t *testing.T) {
	m := newModel(t, 1, nil)
	m.addSegments(3)
	end := m.last.Through
	m.startChain()
	m.addSegments(3)
	m.requireRevision(m.last.Through, Target{})
	_, err := m.restoreState(Target{Revision: end + 1})
	require.ErrorContains(t, err, fmt.Sprintf("gap from revision %d", end))
	require.NoError(t, os.Remove(filepath.Join(m.root, m.bases[1].String())))
	_, err = m.restoreState(Target{})
	require.ErrorContains(t, err, fmt.Sprintf("--revision %d", end))
	m.requireRevision(end, Target{IsRepeatable: true})
}

func TestPruneKeepsEveryStateOfTheRetention(t *testing.T) {
	m, foreign := newModel(t, 1, nil), newModel(t, 2, nil)
	for range 3 {
		m.addSegments(3)
		m.addBase()
	}
	m.addSegments(2)
	oldest := m.bases[2].Revision - 1
	require.NoError(t, m.Prune(t.Context(), getModelTime(oldest)))
	bases, err := m.ListBases(t.Context())
	require.NoError(t, err)
	require.Equal(t, m.bases[1:], bases)
	sequences, err := m.ListSegments(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, m.bases[1].Sequence, sequences[0])
	m.requireRevision(FindVisibleRevision(oldest, m.hidden), Target{Revision: oldest})

	// A base that cannot be restored supersedes nothing.
	damages["foreign"](t, filepath.Join(m.root, m.bases[3].String()), filepath.Join(foreign.root, foreign.bases[0].String()))
	require.NoError(t, m.Prune(t.Context(), time.Now()))
	bases, err = m.ListBases(t.Context())
	require.NoError(t, err)
	require.Equal(t, m.bases[2:], bases)
	m.requireRevision(m.last.Through, Target{})
}

func TestOnlyOneContentIsPublishedForASequenceNumber(t *testing.T) {
	m := newModel(t, 1, createKey(t))
	segment := *m.last
	segment.Sequence++
	first, err := m.PrepareUpload(&segment)
	require.NoError(t, err)
	segment.WriteTime = time.Now()
	second, err := m.PrepareUpload(&segment)
	require.NoError(t, err)
	require.NoError(t, first.Publish(t.Context()))
	require.NoError(t, first.Publish(t.Context()), "a repetition after a lost reply")
	require.ErrorIs(t, second.Publish(t.Context()), ErrOtherWriter)

	damages["truncated"](t, filepath.Join(m.root, first.name), "")
	lastSequence, head, err := m.FindHead(t.Context())
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 1}, []uint64{lastSequence, head.Sequence})
	_, _, err = Archive{m.Store, createKey(t)}.FindHead(t.Context())
	require.ErrorIs(t, err, encryption.ErrKeyMismatch)
}

func FuzzSegment(f *testing.F) {
	data, err := encodeSegment(&Segment{
		Header:  Header{Sequence: 1, After: 1, Through: 2, Ceiling: 2, Marks: []Mark{{Revision: 1}}, Hidden: []Interval{{1, 3}}},
		Changes: []domain.KeyValue{{Key: "a", ModRevision: 2}},
	}, nil)
	require.NoError(f, err)
	f.Add(data[:len(data)-sha256.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		digest := sha256.Sum256(data)
		segment, err := decodeSegment(slices.Concat(data, digest[:]), nil)
		if err == nil {
			err = segment.checkContent(1)
		}
		if err != nil {
			require.True(t, IsDamage(err), "%v", err)
		} else {
			require.LessOrEqual(t, (&ReplayResult{}).findDestination([]*Segment{segment}, Target{Revision: segment.Through}).Sequence, uint64(1))
		}
	})
}

func TestBaseShowsThatTheEndOfTheLogIsMissing(t *testing.T) {
	m := newModel(t, 1, nil)
	m.addSegments(2)
	intact := m.last
	m.addSegments(2)
	m.addBase()
	for sequence := intact.Sequence + 1; sequence <= m.last.Sequence; sequence++ {
		require.NoError(t, os.Remove(filepath.Join(m.root, getSegmentName(sequence))))
	}
	_, err := m.restoreState(Target{})
	require.ErrorContains(t, err, fmt.Sprintf("--revision %d", intact.Through))
	lastSequence, head, err := m.FindHead(t.Context())
	require.NoError(t, err)
	require.Equal(t, []uint64{m.last.Sequence, intact.Sequence}, []uint64{lastSequence, head.Sequence})
}
