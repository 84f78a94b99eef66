package catalogstate

import (
	"errors"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Proposal is a command with what makes it apply at most once.
type Proposal struct {
	// ID is zero for a command that the leader proposes once and that nobody awaits.
	ID domain.RequestID
	// Since is a catalog version from before the first attempt.
	Since uint64
	Name  string
	Body  []byte
	Fence ScopeFence
}

// Code implements codec.Coder.
func (m *Proposal) Code(c *codec.Codec) {
	m.ID.Code(c)
	codec.CodeInt(c, &m.Since)
	c.CodeString(&m.Name)
	c.CodeBytes(&m.Body)
	m.Fence.Code(c)
}

// Outcome is the result of a command or of an admin request.
type Outcome struct {
	Version uint64
	Value   uint64
	// ErrorKind is an index in errorKinds.
	ErrorKind uint8
	// ErrorMessage is empty on success.
	ErrorMessage string
	// AdminReply belongs to FinishAdminCall.
	AdminReply string
}

// Code implements codec.Coder.
func (m *Outcome) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Version)
	codec.CodeInt(c, &m.Value)
	codec.CodeInt(c, &m.ErrorKind)
	c.CodeString(&m.ErrorMessage)
	if c.RequireVersion(codec.Version5, m.AdminReply != "") {
		c.CodeString(&m.AdminReply)
	}
}

// NewErrorOutcome returns the outcome whose GetError matches err, which may be nil.
func NewErrorOutcome(err error) Outcome {
	if err == nil {
		return Outcome{}
	}
	kind := slices.IndexFunc(errorKinds, func(kind error) bool { return errors.Is(err, kind) })
	return Outcome{ErrorKind: uint8(max(kind, 0)), ErrorMessage: err.Error()}
}

// GetError returns nil after a success.
func (m *Outcome) GetError() error {
	if m.ErrorMessage == "" {
		return nil
	}
	err := &commandError{message: m.ErrorMessage}
	if int(m.ErrorKind) < len(errorKinds) {
		err.kind = errorKinds[m.ErrorKind]
	}
	return err
}
