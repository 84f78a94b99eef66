package replica

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
)

func TestLastChangeCompareSeesDeletions(t *testing.T) {
	a := newTestApplier(t)
	putIfUnchanged := func(readRevision int64) bool {
		compare := wire.Compare{Field: wire.CompareLastChange, Operator: wire.OperatorLess, Operand: readRevision + 1}
		return a.putKey(a.state.LastRevision+10, wire.Write{Compares: []wire.Compare{compare}}).Succeeded
	}
	require.True(t, putIfUnchanged(5))
	require.False(t, putIfUnchanged(5), "the key is live")
	a.applyCommand(&writesCommand{Writes: []orderedWrite{{Revision: 30, Write: wire.Write{Key: testKey, Mutation: wire.MutationDelete}}}})
	require.False(t, putIfUnchanged(29), "the key has a tombstone")
	for a.state.DiscardedRevision == 0 {
		a.applyCommand(&discardCommand{CompactRevision: 31, Limit: 100})
	}
	require.False(t, putIfUnchanged(29), "the tombstone is discarded")
	require.True(t, putIfUnchanged(30))
}

func (a *testApplier) applyUndoWrite(mutation wire.Mutation, operand domain.Revision) (isSuccess bool) {
	compare := wire.Compare{Field: wire.CompareLastChange, Operator: wire.OperatorLess, Operand: int64(operand)}
	write := orderedWrite{Revision: a.state.LastRevision + 10, Write: wire.Write{Key: testKey, Mutation: mutation, Compares: []wire.Compare{compare}}}
	reply := a.applyCommand(&writesCommand{Writes: []orderedWrite{write}}).replies[0]
	require.Equal(a.t, wire.StatusOK, reply.Status)
	return reply.Succeeded
}

func TestUndoFenceRefusesWritesOfEarlierReads(t *testing.T) {
	a := newTestApplier(t)
	require.True(t, a.applyUndoWrite(wire.MutationNone, math.MaxInt64))
	a.applyUndoWrite(wire.MutationNone, 5)
	a.state = state{}
	require.NoError(t, a.loadState(a.db, nil))
	require.False(t, a.applyUndoWrite(wire.MutationPut, 10), "the read precedes the fence at revision 10")
	require.True(t, a.applyUndoWrite(wire.MutationPut, 11))
}

func TestUndoFenceSurvivesAMove(t *testing.T) {
	for _, hasVersion5 := range []bool{false, true} {
		a := newTestApplier(t)
		a.state.Spans, a.state.Move = nil, activeMove{ID: 1, Span: testSpan, Progress: copyProgress{Through: 19}}
		command := &moveCommand{Revision: 20, Request: wire.MoveRequest{Step: wire.StepActivate, Move: 1}}
		batch := a.db.NewBatch()
		_, err := a.applyEntry(batch, raftstore.Entry{Data: codec.Append(nil, &logEntry{command: command, addsKeyChecksums: hasVersion5})})
		require.NoError(t, err)
		require.NoError(t, batch.Close())
		require.Equal(t, hasVersion5, a.state.UndoFloor != 0, "replicas of v0.4.0 must store the same record")
		require.Equal(t, !hasVersion5, a.applyUndoWrite(wire.MutationPut, 19))
	}
}
