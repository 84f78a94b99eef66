package catalogstate

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// A fenced admin call keeps its ID through every retry of the operator's command. All its proposals have the
// call's token as their session, and the catalog version from before its first copy as proposal.Since.
//
// The number of a proposal is a hash of its command, so the receipts apply each command at most once.
// A last proposal with the number zero stores the reply. Its receipt is the fence: the state
// machine refuses all further commands of the call. Once that receipt is evicted, proposal.Since is too old.

// GetFenceID returns the ID of the last proposal of the admin call with token.
func GetFenceID(token uint64) domain.RequestID { return domain.RequestID{Session: token} }

// FinishAdminCall applies Commands atomically. Its outcome is the reply of a fenced call.
type FinishAdminCall struct {
	_            struct{} `since:"5"`
	Reply        []byte
	ErrorKind    uint8
	ErrorMessage []byte
	Commands     []EncodedCommand `json:",omitempty"`
}

func (c FinishAdminCall) apply(t *transaction) error {
	if err := t.applyEncodedCommands(c.Commands); err != nil {
		return err
	}
	t.AdminReply = string(c.Reply)
	return (&Outcome{ErrorKind: c.ErrorKind, ErrorMessage: string(c.ErrorMessage)}).GetError()
}

// EncodedCommand is a result of EncodeCommand.
type EncodedCommand struct {
	Name string
	Body []byte
}

func (t *transaction) applyEncodedCommands(commands []EncodedCommand) error {
	for _, encoded := range commands {
		command, err := DecodeCommand(encoded.Name, encoded.Body)
		if err != nil {
			return err
		}
		previous := t.State
		if err = command.apply(t); err != nil {
			return err
		}
		if err = checkTransition(command, &previous, &t.State); err != nil {
			return err
		}
	}
	return nil
}

// An interrupted command has no reply that fences its call. So a call may overwrite the effect
// of another command only if its client has run since that command started.
//
// Each command with an AdminScope starts by creating a catalog version, its start version. The state machine refuses a
// Proposal if a receipt of a conflicting scope has a start version that its client has not seen. That refusal is the reply of the
// call. A running client repeats the command in a new call, with the version of the refusal and the same start version.
// So a repetition supersedes no call that the first one would not, and concurrent commands do not starve each other.

// AdminScope names what an admin call may overwrite. The zero value conflicts with nothing.
type AdminScope struct {
	Object string
	// Span limits the scope to a part of Object. The zero value is all of it.
	Span keyspace.Span
	// Dependencies names the objects whose change would revert the call. Calls that share one do not conflict.
	Dependencies []string
}

// CanOverwrite reports whether a call of scope s may revert one of scope other.
func (s *AdminScope) CanOverwrite(other *AdminScope) bool {
	return s.Object == other.Object && s.Span.Overlaps(other.Span) || slices.Contains(other.Dependencies, s.Object)
}

// ScopeFence is the scope and the versions of the call of a proposal. Without a scope, it is zero.
type ScopeFence struct {
	AdminScope
	StartVersion uint64
	// ClientVersion is a catalog version that the client has received. It is at least StartVersion.
	ClientVersion uint64
}

// Code implements codec.Coder.
func (m *ScopeFence) Code(c *codec.Codec) {
	if c.RequireVersion(codec.Version5, m.Object != "") {
		c.CodeString(&m.Object)
		c.CodeString(&m.Span.Start)
		c.CodeString(&m.Span.End)
		codec.CodeList(c, &m.Dependencies, func(object *string, c *codec.Codec) { c.CodeString(object) })
		codec.CodeInt(c, &m.StartVersion)
		codec.CodeInt(c, &m.ClientVersion)
	}
}

// CreateStartVersion changes only the catalog's version. Result.Version is above each version that existed before.
type CreateStartVersion struct {
	_ struct{} `since:"5"`
}

func (CreateStartVersion) apply(*transaction) error { return nil }

// isSuperseded ignores the evicted receipts, since a request that one of them supersedes is too old.
func (s *Store) isSuperseded(request *Proposal, command Command) bool {
	// A reply without commands overwrites nothing, and the call's earlier proposals may have applied.
	if finish, isReply := command.(FinishAdminCall); request.Fence.Object == "" || isReply && len(finish.Commands) == 0 {
		return false
	}
	return slices.ContainsFunc(s.receipts, func(other receipt) bool {
		return other.Fence.StartVersion > request.Fence.ClientVersion && request.Fence.CanOverwrite(&other.Fence.AdminScope)
	})
}
