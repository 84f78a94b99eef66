package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// testApplier is the state machine of a shard that owns every key, without a Raft group.
type testApplier struct {
	applier
	t  *testing.T
	db *engine.DB
}

func newTestApplier(t *testing.T) *testApplier {
	options := mvcc.NewPebbleOptions(nil)
	options.FS = vfs.NewMem()
	db, err := engine.Open("", options, engine.NewPool(1<<20))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	a := &testApplier{t: t, db: db}
	require.NoError(t, a.loadState(db, []byte(allKeysSeed)))
	a.store, err = mvcc.Open(db, mvcc.Options{})
	require.NoError(t, err)
	return a
}

func (a *testApplier) applyCommand(body command) *applyResult {
	batch := a.db.NewBatch()
	result, err := a.applyEntry(batch, raftstore.Entry{Data: codec.Append(nil, &logEntry{command: body})})
	require.NoError(a.t, err)
	require.NoError(a.t, batch.Close())
	return result
}

// putKey applies write as a put of testKey.
func (a *testApplier) putKey(revision domain.Revision, write wire.Write) wire.WriteReply {
	write.Key, write.Mutation = testKey, wire.MutationPut
	return a.applyCommand(&writesCommand{Writes: []orderedWrite{{Revision: revision, Write: write}}}).replies[0]
}

func (a *testApplier) applyStep(step wire.MoveStep, move domain.MoveID) wire.Status {
	request := wire.MoveRequest{Step: step, Move: move, Span: testSpan}
	return a.applyCommand(&moveCommand{Revision: a.state.LastRevision + 1, Request: request}).status
}

func (a *testApplier) getModRevision() domain.Revision {
	version, err := a.store.Get(testKey, a.state.LastRevision)
	require.NoError(a.t, err)
	return version.ModRevision
}

func TestEntryOutOfRevisionOrderIsRejected(t *testing.T) {
	a := newTestApplier(t)
	require.True(t, a.putKey(20, wire.Write{}).Succeeded)
	for _, revision := range []domain.Revision{10, 20} {
		require.Equal(t, wire.StatusBusy, a.putKey(revision, wire.Write{}).Status)
		step := &moveCommand{Revision: revision, Request: wire.MoveRequest{Step: wire.StepPrepare, Move: 1, Span: testSpan}}
		require.Equal(t, wire.StatusBusy, a.applyCommand(step).status)
	}
	require.EqualValues(t, 20, a.getModRevision())
	require.Zero(t, a.state.Move)
}

func TestRetryFindsItsEarlierAttemptUntilThatIsCompacted(t *testing.T) {
	a := newTestApplier(t)
	write := wire.Write{Request: domain.RequestID{Session: 1, Number: 1}, Since: 5, Compares: []wire.Compare{{Field: wire.CompareModRevision}}}
	first := a.putKey(10, write)
	require.True(t, first.Succeeded)
	a.putKey(20, wire.Write{})

	write.IsRetry = true
	require.Equal(t, first, a.putKey(30, write))
	a.applyCommand(&discardCommand{CompactRevision: 25, Limit: 10})
	require.Equal(t, wire.StatusUnavailable, a.putKey(40, write).Status)
	require.EqualValues(t, 20, a.getModRevision())
}

func TestStepsOfAFinishedMoveAreIgnored(t *testing.T) {
	a := newTestApplier(t)
	a.putKey(10, wire.Write{})
	// The abort of move 1 overtakes its other steps.
	require.Equal(t, wire.StatusOK, a.applyStep(wire.StepAbort, 1))
	a.applyStep(wire.StepPrepare, 1)
	require.Zero(t, a.state.Move)

	a.applyStep(wire.StepPrepare, 2)
	a.applyStep(wire.StepFence, 2)
	fenced := a.state.ownership
	for step := wire.StepPrepare; step <= wire.StepAbort; step++ {
		a.applyStep(step, 1)
		require.Equal(t, fenced, a.state.ownership, "step %d", step)
	}
	require.Equal(t, wire.StatusNotOwner, a.putKey(100, wire.Write{}).Status)
	require.EqualValues(t, 10, a.getModRevision())
}

func TestReleaseRequiresAFence(t *testing.T) {
	a := newTestApplier(t)
	a.putKey(10, wire.Write{})
	a.applyStep(wire.StepPrepare, 1)
	require.Equal(t, wire.StatusNotOwner, a.applyStep(wire.StepRelease, 1))
	require.EqualValues(t, 10, a.getModRevision())
}

func TestUnknownFormatsAreUnsupported(t *testing.T) {
	a := newTestApplier(t)
	for _, entry := range [][]byte{{formatVersion + 1, kindWrites, 0, 0}, {formatVersion, 100, 0}} {
		_, err := a.applyEntry(a.db.NewBatch(), raftstore.Entry{Data: entry})
		require.ErrorIs(t, err, raftstore.ErrUnsupportedData)
	}
	require.NoError(t, a.db.Set(ownershipKey, codec.Append(nil, &ownership{Format: formatVersion + 1})))
	require.ErrorIs(t, new(applier).loadState(a.db, nil), raftstore.ErrUnsupportedData)
}
