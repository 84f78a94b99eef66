package witness

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

// DurableLSN is the log sequence number up to which a disk is durable. All Raft state of a node is in
// one log, so it covers every vote, term and entry that the node has acknowledged.
type DurableLSN struct {
	Disk domain.DiskID
	// Incarnation is random for each opening of the disk.
	Incarnation uint64
	// Start is the sequence number that this incarnation found on the disk.
	Start uint64
	// Sequence is durable. It is raised at each start and by each write of Raft state.
	Sequence uint64
}

// Code implements codec.Coder.
func (m *DurableLSN) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Disk)
	codec.CodeInt(c, &m.Incarnation)
	codec.CodeInt(c, &m.Start)
	codec.CodeInt(c, &m.Sequence)
}

// IsBehind reports whether the incarnation of m started without a write that other covers.
func (m *DurableLSN) IsBehind(other DurableLSN) bool {
	return m.Disk == other.Disk && !failpoint.IsEnabled("no-witness-check") && m.Incarnation != other.Incarnation && m.Start < other.Sequence
}

// BootRecord keeps the sequence numbers of disks outside their volumes, until the machine restarts. A number is
// written after the log write that it names, and before anything that depends on that write is sent.
type BootRecord interface {
	// ReadSequence returns the last number that was written for disk, or zero.
	ReadSequence(disk domain.DiskID) uint64
	// WriteSequence may run in the background, one call at a time.
	WriteSequence(disk domain.DiskID, sequence uint64) error
	// GetBootID returns a value that changes when the machine restarts.
	GetBootID() string
}
