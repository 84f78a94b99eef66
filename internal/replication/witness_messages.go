package replication

import (
	"github.com/rovana-cloud/kshard/internal/wal"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// witnessQuery asks for the mark of Disk, or with zero for all marks.
type witnessQuery struct {
	Disk wire.DiskID
}

// Code implements wire.Coder.
func (m *witnessQuery) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Disk)
}

// GetKind implements wire.Message.
func (*witnessQuery) GetKind() wire.Kind { return 42 }

// witnessReply holds the witness's mark for the recipient's disk, or the zero mark.
type witnessReply struct {
	Mark DurableLSN
	// MayLackMarks reports that the witness may once have stored a higher mark.
	MayLackMarks bool
	// AllMarks answers a query without a disk.
	AllMarks []DurableLSN
}

// Code implements wire.Coder.
func (m *witnessReply) Code(c *wire.Codec) {
	m.Mark.Code(c)
	if c.HasVersion(wire.Version3) {
		c.CodeBool(&m.MayLackMarks)
	}
	if c.HasVersion(wire.Version4) {
		wire.CodeList(c, &m.AllMarks, (*DurableLSN).Code)
	}
}

// GetKind implements wire.Message.
func (*witnessReply) GetKind() wire.Kind { return 43 }

type witnessReport struct {
	Mark DurableLSN
}

// Code implements wire.Coder.
func (m *witnessReport) Code(c *wire.Codec) {
	m.Mark.Code(c)
}

// GetKind implements wire.Message.
func (*witnessReport) GetKind() wire.Kind { return 44 }

// positionQuery comes from a suspect replica. See voteGuard.
type positionQuery struct {
	peerHeader
}

// Code implements wire.Coder.
func (m *positionQuery) Code(c *wire.Codec) {
	c.RequireVersion(wire.Version4, true)
	m.peerHeader.Code(c)
}

// GetKind implements wire.Message.
func (*positionQuery) GetKind() wire.Kind { return 150 }

type positionReply struct {
	Term uint64
	// Last is the end of the sender's log.
	Last wal.Position
	// Voters is the configuration at AppliedIndex.
	AppliedIndex uint64
	Voters       []wire.ReplicaID
	// IsConfirmedLeader reports that the sender leads, and that a majority knew no later term after the query arrived.
	IsConfirmedLeader bool
}

// Code implements wire.Coder.
func (m *positionReply) Code(c *wire.Codec) {
	c.RequireVersion(wire.Version4, true)
	wire.CodeInt(c, &m.Term)
	wire.CodeInt(c, &m.Last.Index)
	wire.CodeInt(c, &m.Last.Term)
	wire.CodeInt(c, &m.AppliedIndex)
	wire.CodeList(c, &m.Voters, (*wire.ReplicaID).Code)
	c.CodeBool(&m.IsConfirmedLeader)
}

// GetKind implements wire.Message.
func (*positionReply) GetKind() wire.Kind { return 151 }

func init() {
	wire.Register[witnessQuery]()
	wire.Register[witnessReply]()
	wire.Register[witnessReport]()
	wire.Register[positionQuery]()
	wire.Register[positionReply]()
}
