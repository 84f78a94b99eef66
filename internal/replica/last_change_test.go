package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/wire"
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
