package wire

import (
	"time"

	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// Status is the outcome of a shard request.
type Status uint8

// The outcomes of a shard request.
const (
	StatusOK Status = iota
	// StatusNotLeader means that the node has no replica, does not lead, or leads another term.
	// It says nothing about an earlier copy of the same write attempt.
	StatusNotLeader
	// StatusNotOwner means that the shard does not own all of the keys, or has fenced them.
	StatusNotOwner
	// StatusCompacted means that required history has been discarded.
	StatusCompacted
	// StatusBusy means that the replica cannot answer now. Retry, preferably on another replica.
	StatusBusy
	// StatusNoSpace means that the shard is near full and refuses growth.
	StatusNoSpace
	// StatusUnavailable means that the request timed out or that a write's outcome is unknown.
	StatusUnavailable
	// StatusNotEmpty means that a restore or an import would delete keys that clients wrote.
	StatusNotEmpty
	// StatusAlteredValue means that the previous value of a write awaits its repair, or memory. The write may have
	// applied, so a later attempt must search for it.
	StatusAlteredValue
	// StatusDeleting means that the revision of a scan is inside a range deletion of its keys, and stays unreadable.
	StatusDeleting
	// StatusFeedLimit means that the node has no memory for a feed with a positive Subscribe.WiderSpanCount.
	StatusFeedLimit
	// StatusOverloaded means that the client has refused the request without sending it. No node sends this status.
	StatusOverloaded
)

func (s Status) String() string {
	names := [...]string{"ok", "not leader", "not owner", "compacted", "busy", "no space", "unavailable", "not empty", "altered value", "deleting", "feed limit", "overloaded"}
	if int(s) < len(names) {
		return names[s]
	}
	return fmt.Sprintf("status %d", uint8(s))
}

// Target is embedded in every request to a Raft group.
type Target struct {
	Shard domain.ShardID
}

// GetTarget implements ShardRequest.
func (t *Target) GetTarget() *Target { return t }

// Header is embedded in every reply of a Raft group.
type Header struct {
	Status Status
	// Leader is the node that leads Term, or zero if the replying node knows no leader.
	Leader domain.NodeID
	Term   uint64
	// CommitDelay is the age of the leader's oldest unapplied proposal or, if longer, the duration of its latest applied one.
	// It excludes the wait for the sequencer, and is zero from a follower, from an idle leader and before format version 7.
	CommitDelay time.Duration
}

// GetHeader implements ShardReply.
func (h *Header) GetHeader() *Header { return h }

// Code implements codec.Coder.
func (h *Header) Code(c *codec.Codec) {
	codec.CodeInt(c, &h.Status)
	codec.CodeInt(c, &h.Leader)
	codec.CodeInt(c, &h.Term)
	if c.HasVersion(codec.Version7) {
		codec.CodeInt(c, &h.CommitDelay)
	}
}

// ShardRequest is a request to a Raft group.
type ShardRequest interface {
	Message
	GetTarget() *Target
}

// ShardReply is a reply of a Raft group. Any request may be answered with a *Refusal.
type ShardReply interface {
	Message
	GetHeader() *Header
}
