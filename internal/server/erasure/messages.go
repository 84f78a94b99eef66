package erasure

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// nodeRequest asks a node whether its replicas have discarded their history below Revision or, with a Barrier, to rewrite its files.
type nodeRequest struct {
	// All nodes have discarded their history below the lower of these two. A gateway of v0.6.0 sends a new revision as Barrier.
	Revision, Barrier domain.Revision
	// CatalogVersion is the oldest view from which the node may take the list of its replicas.
	CatalogVersion uint64
}

// Code implements codec.Coder.
func (m *nodeRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	codec.CodeInt(c, &m.Revision)
	codec.CodeInt(c, &m.Barrier)
	codec.CodeInt(c, &m.CatalogVersion)
}

// GetKind implements wire.Message.
func (*nodeRequest) GetKind() wire.Kind { return 210 }

type nodeReply struct {
	// PendingStep is empty if the node has finished.
	PendingStep    string
	PreservedPaths []string
}

// Code implements codec.Coder.
func (m *nodeReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	c.CodeString(&m.PendingStep)
	codec.CodeList(c, &m.PreservedPaths, func(path *string, c *codec.Codec) { c.CodeString(path) })
}

// GetKind implements wire.Message.
func (*nodeReply) GetKind() wire.Kind { return 211 }

func init() {
	wire.Register[nodeRequest]()
	wire.Register[nodeReply]()
}
