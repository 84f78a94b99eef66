package wire

// AppliedRequest asks a node for the progress of its replica of the target. A node without one refuses.
type AppliedRequest struct {
	Target
}

// Code implements Coder.
func (m *AppliedRequest) Code(c *Codec) {
	c.RequireVersion(Version3, true)
	CodeInt(c, &m.Shard)
}

// GetKind implements Message.
func (*AppliedRequest) GetKind() Kind { return 140 }

// AppliedReply holds the last log index that Replica has applied.
type AppliedReply struct {
	Replica ReplicaID
	Index   uint64
}

// Code implements Coder.
func (m *AppliedReply) Code(c *Codec) {
	c.RequireVersion(Version3, true)
	CodeInt(c, &m.Replica)
	CodeInt(c, &m.Index)
}

// GetKind implements Message.
func (*AppliedReply) GetKind() Kind { return 141 }

func init() {
	Register[AppliedRequest]()
	Register[AppliedReply]()
}
