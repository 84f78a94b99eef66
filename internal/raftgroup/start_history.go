package raftgroup

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const (
	// startsKey holds a startHistory.
	startsKey     = "replication/starts"
	maxStartCount = 64
)

// startHistory lists the last incarnations of a disk, oldest first. The sequence numbers above the Start of one, through
// the Start of the next, are its own. That exposes a rolled-back disk which has since been written past a witness's mark.
type startHistory struct {
	Starts []witness.DurableLSN
	// isAccepted is not encoded. It is true if the operator has given up the writes that this start lacks.
	isAccepted bool
}

// Code implements codec.Coder.
func (m *startHistory) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeList(c, &m.Starts, (*witness.DurableLSN).Code)
}

func (m *startHistory) addStart(mark witness.DurableLSN) {
	m.Starts = append(m.Starts[max(len(m.Starts)+1-maxStartCount, 0):], mark)
}

// findConflictingStart returns the incarnation that started without the write of remembered, if there is one.
func (m *startHistory) findConflictingStart(remembered witness.DurableLSN) (start witness.DurableLSN, found bool) {
	for _, start := range slices.Backward(m.Starts) {
		if start.Start < remembered.Sequence {
			return start, start.IsBehind(remembered)
		}
	}
	return start, false
}

// storeStartHistory adds the history to the next log write. Before format 5 is active, an earlier release may
// still start on the disk, and would leave a gap.
func (h *Host) storeStartHistory() {
	var value []byte
	if h.loop.IsVersionActive(codec.Version5) && !h.witness.history.isAccepted {
		value = codec.Append(nil, &h.witness.history)
	}
	h.store.addValue(startsKey, value)
}
