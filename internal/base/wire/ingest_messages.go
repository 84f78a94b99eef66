package wire

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// AmendIngestRequest changes what earlier IngestRequests with the same ID have stored. The reply is a Refusal.
type AmendIngestRequest struct {
	Target
	ID uint64
	// CompleteRevision, unless zero, states that all versions through it are stored. The shard may discard below it.
	CompleteRevision domain.Revision
	// Deadlines have the Key and ModRevision of live versions, and new remaining TTLs. Request.Number orders
	// the updates of one version.
	Deadlines []domain.StoredVersion
	// FencedRevision, unless zero, makes the shard skip all versions through it from now on. It permits no discard.
	FencedRevision domain.Revision
}

// Code implements codec.Coder.
func (m *AmendIngestRequest) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.ID)
	codec.CodeInt(c, &m.CompleteRevision)
	codec.CodeList(c, &m.Deadlines, (*domain.StoredVersion).Code)
	if c.RequireVersion(codec.Version7, m.FencedRevision != 0) {
		codec.CodeInt(c, &m.FencedRevision)
	}
}

// GetKind implements Message.
func (*AmendIngestRequest) GetKind() Kind { return 179 }

// MarkBulk implements BulkMessage.
func (*AmendIngestRequest) MarkBulk() {}

func init() { Register[AmendIngestRequest]() }
