package catalogstate

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

type testStore struct {
	*Store
	t         *testing.T
	db        *engine.DB
	lastIndex uint64
}

func newTestStore(t *testing.T) *testStore {
	db, err := engine.Open("", &engine.Options{FS: vfs.NewMem()}, engine.NewPool(1<<20))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	s := &testStore{t: t, db: db}
	s.reloadStore()
	for _, command := range listSetupCommands() {
		s.applyProposal(0, 0, command)
	}
	return s
}

func (s *testStore) reloadStore() {
	var err error
	s.Store, _, err = LoadStore(s.db)
	require.NoError(s.t, err)
}

func (s *testStore) applyProposal(number, since uint64, command Command) *Outcome {
	s.lastIndex++
	data := EncodeVersioned(&Proposal{ID: domain.RequestID{Number: number}, Since: since, Name: GetCommandName(command), Body: EncodeJSON(command)})
	batch := s.db.NewBatch()
	applied, err := s.ApplyEntry(batch, s.lastIndex, data)
	require.NoError(s.t, batch.Commit())
	require.NoError(s.t, err)
	return &applied.Outcome
}

func TestStoreSurvivesReload(t *testing.T) {
	s := newTestStore(t)
	s.applyProposal(1, 1, RemoveNode{Node: 4})
	s.applyProposal(2, 1, newPinCommand(keyspace.Span{Start: "\"a\"", End: "b\x00"}, 1))
	s.applyProposal(0, 0, RecordSample{Sample{Elapsed: time.Second, Revision: 9}})
	expected := *s.Store
	s.reloadStore()
	require.Equal(t, expected, *s.Store)
}

func TestProcessRecordLastsUntilItsNodeIsRemoved(t *testing.T) {
	s := newTestStore(t)
	version, process := s.State.Version, Process{ProcessID: 9, DataDirectory: "/data", Command: []string{"kshard", "node"}}
	s.applyProposal(0, 0, RecordProcess{Node: 4, Process: process})
	s.reloadStore()
	require.Equal(t, map[domain.NodeID]Process{4: process}, s.LoadedProcesses)
	require.Equal(t, version, s.State.Version)

	s.applyProposal(0, 0, RemoveNode{Node: 4})
	s.reloadStore()
	require.Empty(t, s.LoadedProcesses)
}

func TestRepeatedProposalGetsFirstOutcome(t *testing.T) {
	s := newTestStore(t)
	since, move := s.State.Version, StartMove{Span: podSpan, Source: 1, Destination: 2}
	started, refused := s.applyProposal(1, since, move), s.applyProposal(2, since, move)
	require.ErrorIs(t, refused.GetError(), ErrConflict)
	for _, command := range []Command{DecideMove{1, cluster.MoveAborted}, FinishMove{1, 1}, FinishMove{1, 2}} {
		s.applyProposal(0, 0, command)
	}
	s.reloadStore()
	require.Equal(t, started, s.applyProposal(1, since, move))
	require.Equal(t, refused, s.applyProposal(2, since, move))

	// Commands that change nothing evict both receipts, and must not lock out new proposals.
	for number := range uint64(2*maxReceiptCount + 2) {
		require.NoError(t, s.applyProposal(3+number, s.State.Version, UpdateSettings{}).GetError())
	}
	s.reloadStore()
	require.Len(t, s.receipts, maxReceiptCount)
	require.ErrorIs(t, s.applyProposal(1, since, move).GetError(), ErrUnavailable)
	require.Empty(t, s.State.Moves)
}

func TestCallsThatChangeNothingNeverBecomeTooOld(t *testing.T) {
	const proposalsPerCall = 3
	s := newTestStore(t)
	s.State.FormatVersion = codec.Version5
	for call := range uint64(maxReceiptCount) {
		since := s.State.Version
		for index := range uint64(proposalsPerCall) {
			require.NoError(t, s.applyProposal(1+call*proposalsPerCall+index, since, UpdateSettings{}).GetError())
		}
	}
}

func TestNewerFormatIsUnsupported(t *testing.T) {
	s := newTestStore(t)
	for _, data := range [][]byte{{formatVersion + 1}, EncodeVersioned(&Proposal{Name: "FutureCommand"})} {
		_, err := s.ApplyEntry(s.db.NewBatch(), 99, data)
		require.ErrorIs(t, err, raftstore.ErrUnsupportedData)
	}
	require.NoError(t, s.db.Set([]byte{prefixTimeline}, []byte{formatVersion + 1}))
	_, _, err := LoadStore(s.db)
	require.ErrorIs(t, err, raftstore.ErrUnsupportedData)
}

func FuzzRecords(f *testing.F) {
	base := newTestState(f)
	f.Add(codec.Append(nil, &recordBatch{DiffStates(&cluster.State{}, base)}))
	f.Add(codec.Append(nil, &recordBatch{DiffStates(base, applyAll(f, base, RemoveNode{4}, newPinCommand(podSpan, 1)))}))
	expected := EncodeJSON(base)
	f.Fuzz(func(t *testing.T, data []byte) {
		var change recordBatch
		if codec.Decode(data, &change) == nil {
			_, _ = ApplyRecords(base, change.records)
			require.Equal(t, expected, EncodeJSON(base))
		}
	})
}

type recordBatch struct{ records []Record }

func (b *recordBatch) Code(c *codec.Codec) { codec.CodeList(c, &b.records, (*Record).Code) }
