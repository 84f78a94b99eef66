package replica

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
)

// maxAmendedBytes bounds the values that one amendIngestCommand rewrites. Its sender repeats it for the remainder.
const maxAmendedBytes = 8 << 20

// amendIngestCommand has the fields of a wire.AmendIngestRequest.
type amendIngestCommand struct {
	ID               uint64
	CompleteRevision domain.Revision
	Deadlines        []domain.StoredVersion
	FencedRevision   domain.Revision
}

// Code implements codec.Coder.
func (m *amendIngestCommand) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version5, true)
	codec.CodeInt(c, &m.ID)
	codec.CodeInt(c, &m.CompleteRevision)
	codec.CodeList(c, &m.Deadlines, (*domain.StoredVersion).Code)
	if c.RequireVersion(codec.Version7, m.FencedRevision != 0) {
		codec.CodeInt(c, &m.FencedRevision)
	}
}

func (*amendIngestCommand) getKind() uint8 { return kindAmendIngest }

func (m *amendIngestCommand) apply(a *applier, writer *mvcc.Writer, result *applyResult) error {
	if m.ID != a.state.IngestID || !a.state.hasOnlyIngestedData() {
		result.status = wire.StatusNotOwner
		return nil
	}
	if m.CompleteRevision > a.state.CompleteRevision {
		a.state.CompleteRevision, result.hasNewOwnership = m.CompleteRevision, true
	}
	if m.FencedRevision > a.state.FencedRevision {
		a.state.FencedRevision, result.hasNewOwnership = m.FencedRevision, true
	}
	shiftDeadlines(m.Deadlines, a.state.Elapsed)
	isComplete, err := writer.ReplaceDeadlines(m.Deadlines, maxAmendedBytes)
	if !isComplete {
		result.status = wire.StatusBusy
	}
	return err
}

func (l *leader) handleAmendIngest(caller eventloop.Caller, request *wire.AmendIngestRequest) {
	body := &amendIngestCommand{ID: request.ID, CompleteRevision: request.CompleteRevision, Deadlines: request.Deadlines, FencedRevision: request.FencedRevision}
	l.proposeIngestEntry(caller, request.ID, body, false)
}
