package wire

import "time"

// CopyHeader identifies a CopyRequest in its replies.
type CopyHeader struct {
	// Batch is unique for the requesting node, across restarts too.
	Batch uint64
	// SendTime is the requesting node's clock.
	SendTime time.Duration
	// Revision is the revision to read at. Zero requests copies: each key at its replica's closed revision.
	Revision Revision
}

// Code implements Coder.
func (m *CopyHeader) Code(c *Codec) {
	CodeInt(c, &m.Batch)
	CodeInt(c, &m.SendTime)
	CodeInt(c, &m.Revision)
}

// CopyKey is one key of a CopyRequest.
type CopyKey struct {
	// Index is the key's position in the batch.
	Index int
	Shard ShardID
	Key   string
	// MinClosed is the revision that the replica closes first. The sequencer must have reached it.
	MinClosed Revision
}

// Code implements Coder.
func (m *CopyKey) Code(c *Codec) {
	CodeInt(c, &m.Index)
	CodeInt(c, &m.Shard)
	c.CodeString(&m.Key)
	CodeInt(c, &m.MinClosed)
}

// CopyRequest asks a node for keys of any of its replicas. It is one-way. The node answers with as many
// CopyReply messages as it needs, and omits a key whose MinClosed does not close. A request without keys
// measures the latency.
type CopyRequest struct {
	CopyHeader
	Keys []CopyKey
}

// Code implements Coder.
func (m *CopyRequest) Code(c *Codec) {
	c.RequireVersion(Version3, true)
	m.CopyHeader.Code(c)
	CodeList(c, &m.Keys, (*CopyKey).Code)
}

// GetKind implements Message.
func (*CopyRequest) GetKind() Kind { return 7 }

// CopyOutcome tells whether a Copy holds its key.
type CopyOutcome uint8

// The outcomes for one key.
const (
	CopyOK CopyOutcome = iota
	// CopyRefused means that the node has no replica that can serve the key now.
	CopyRefused
	// CopyTooLarge means that the value needs the flow control of a ReadRequest.
	CopyTooLarge
)

// Copy answers one CopyKey.
type Copy struct {
	Index   int
	Outcome CopyOutcome
	// Closed is the replica's closed revision at the time of the read.
	Closed Revision
	// KeyValue is zero if the key is absent. Its Key is omitted.
	KeyValue KeyValue
}

// Code implements Coder.
func (m *Copy) Code(c *Codec) {
	CodeInt(c, &m.Index)
	CodeInt(c, &m.Outcome)
	CodeInt(c, &m.Closed)
	m.KeyValue.Code(c)
}

// CopyReply answers some keys of a CopyRequest.
type CopyReply struct {
	CopyHeader
	Copies []Copy
}

// Code implements Coder.
func (m *CopyReply) Code(c *Codec) {
	c.RequireVersion(Version3, true)
	m.CopyHeader.Code(c)
	CodeList(c, &m.Copies, (*Copy).Code)
}

// GetKind implements Message.
func (*CopyReply) GetKind() Kind { return 8 }

func init() {
	Register[CopyRequest]()
	Register[CopyReply]()
}
