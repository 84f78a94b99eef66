package witness

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
)

const (
	// startsKey holds a startHistory.
	startsKey     = "replication/starts"
	maxStartCount = 64
)

// startHistory lists the last incarnations of a disk, oldest first. The sequence numbers above the Start of one, through
// the Start of the next, are its own. That exposes a rolled-back disk which has since been written past a witness's LSN.
type startHistory struct{ Starts []DurableLSN }

// Code implements codec.Coder.
func (m *startHistory) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeList(c, &m.Starts, (*DurableLSN).Code)
}

func (m *startHistory) addStart(lsn DurableLSN) {
	m.Starts = append(m.Starts[max(len(m.Starts)+1-maxStartCount, 0):], lsn)
}

// findWrite returns the LSN with which the disk has written sequence, or will. It returns zero if the history does not reach back that far.
func (m *startHistory) findWrite(sequence uint64) DurableLSN {
	for _, lsn := range slices.Backward(m.Starts) {
		if lsn.Start < sequence {
			lsn.Sequence = sequence
			return lsn
		}
	}
	return DurableLSN{}
}
