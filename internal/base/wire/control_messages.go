package wire

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// MoveStep is one idempotent step of a move. A shard takes part in one move at a time.
type MoveStep uint8

// The steps of a move, in order.
const (
	// StepPrepare makes the source suspend discarding and serve exports of the span.
	StepPrepare MoveStep = iota + 1
	// StepReceive makes the destination clear the span, copy it and then tail the source.
	// Repeating the step reports progress.
	StepReceive
	// StepFence makes the source refuse writes to the span. The reply has the fence revision.
	StepFence
	// StepConfirm is answered once the destination durably holds everything through Fence, or
	// after a short timeout with StatusBusy.
	StepConfirm
	// StepActivate makes the destination the owner. It must follow the commit in the catalog.
	StepActivate
	// StepRelease makes the source delete its copy. It must follow the commit in the catalog.
	StepRelease
	// StepAbort unfences a source or clears a destination. It must follow the abort in the
	// catalog, and is valid even if no other step arrived.
	StepAbort
)

// MoveRequest asks a shard's leader to commit one step of a move.
type MoveRequest struct {
	Target
	Step   MoveStep
	Move   domain.MoveID
	Span   keyspace.Span
	Source domain.ShardID
	// BytesPerSecond throttles the copy of StepReceive, not counting new writes. Zero means no limit.
	BytesPerSecond int64
	// Fence belongs to StepConfirm.
	Fence domain.Revision
	// RoutingVersion belongs to StepActivate: the catalog version that committed the move.
	RoutingVersion uint64
}

// Code implements codec.Coder.
func (m *MoveRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Step)
	codec.CodeInt(c, &m.Move)
	c.CodeSpan(&m.Span)
	codec.CodeInt(c, &m.Source)
	codec.CodeInt(c, &m.BytesPerSecond)
	codec.CodeInt(c, &m.Fence)
	codec.CodeInt(c, &m.RoutingVersion)
}

// GetKind implements Message.
func (*MoveRequest) GetKind() Kind { return 20 }

// MoveReply answers a MoveRequest. StatusNotOwner means that the step conflicts with the shard's
// state: another move is active, the source does not own the span, or a prior step is missing.
type MoveReply struct {
	Header
	// IsFinished reports that the shard has already activated, released or aborted this move.
	IsFinished bool
	// Fence is the source's fence revision, or zero.
	Fence domain.Revision
	// Lag bounds how far the destination is behind the source. It is zero until the destination's
	// leader has caught up once.
	Lag         time.Duration
	CopiedBytes int64
	// Hidden holds the intervals of the span, in the reply to StepPrepare.
	Hidden []HiddenInterval
}

// Code implements codec.Coder.
func (m *MoveReply) Code(c *codec.Codec) {
	m.Header.Code(c)
	c.CodeBool(&m.IsFinished)
	codec.CodeInt(c, &m.Fence)
	codec.CodeInt(c, &m.Lag)
	codec.CodeInt(c, &m.CopiedBytes)
	if c.RequireVersion(codec.Version5, len(m.Hidden) > 0) {
		codec.CodeList(c, &m.Hidden, (*HiddenInterval).Code)
	}
}

// GetKind implements Message.
func (*MoveReply) GetKind() Kind { return 21 }

// ReconfigureRequest asks the leader of a shard or of the catalog for the next step toward exactly
// Voters: add a learner, promote it once caught up, then remove the rest. Repeat it until the
// reply has IsComplete.
type ReconfigureRequest struct {
	Target
	// Version is the catalog version of Voters. The group ignores older requests.
	Version uint64
	Voters  []domain.ReplicaID
}

// Code implements codec.Coder.
func (m *ReconfigureRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Version)
	codec.CodeList(c, &m.Voters, (*domain.ReplicaID).Code)
}

// GetKind implements Message.
func (*ReconfigureRequest) GetKind() Kind { return 22 }

// TransferRequest asks the leader to hand leadership to the voter on Node, if that is caught up.
// That voter also accepts the request, and passes it on for a caller that cannot reach the leader.
type TransferRequest struct {
	Target
	Node domain.NodeID
}

// Code implements codec.Coder.
func (m *TransferRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.Node)
}

// GetKind implements Message.
func (*TransferRequest) GetKind() Kind { return 23 }

// GroupRequest asks the leader for a GroupReply.
type GroupRequest struct {
	Target
}

// Code implements codec.Coder.
func (m *GroupRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
}

// GetKind implements Message.
func (*GroupRequest) GetKind() Kind { return 24 }

// ReplicaStatus is the leader's view of one replica.
type ReplicaStatus struct {
	ID      domain.ReplicaID
	IsVoter bool
	// IsActive reports that the leader has heard from the replica within an election timeout.
	IsActive   bool
	IsCaughtUp bool
	// SnapshotBytes is what the replica has acknowledged of its last snapshot, and MatchIndex of the log. Both are zero before format version 5.
	SnapshotBytes int64
	MatchIndex    uint64
}

// Code implements codec.Coder.
func (m *ReplicaStatus) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.ID)
	c.CodeBool(&m.IsVoter)
	c.CodeBool(&m.IsActive)
	c.CodeBool(&m.IsCaughtUp)
	if c.HasVersion(codec.Version5) {
		codec.CodeInt(c, &m.SnapshotBytes)
		codec.CodeInt(c, &m.MatchIndex)
	}
}

// GroupReply answers ReconfigureRequest, TransferRequest and GroupRequest.
type GroupReply struct {
	Header
	Replicas   []ReplicaStatus
	IsComplete bool
}

// Code implements codec.Coder.
func (m *GroupReply) Code(c *codec.Codec) {
	m.Header.Code(c)
	codec.CodeList(c, &m.Replicas, (*ReplicaStatus).Code)
	c.CodeBool(&m.IsComplete)
}

// GetKind implements Message.
func (*GroupReply) GetKind() Kind { return 25 }

// UsageRequest asks a shard's leader for its load and size.
type UsageRequest struct {
	Target
	// WithBlocks requests the size distribution.
	WithBlocks bool
}

// Code implements codec.Coder.
func (m *UsageRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	c.CodeBool(&m.WithBlocks)
}

// GetKind implements Message.
func (*UsageRequest) GetKind() Kind { return 26 }

// RequestSample is a uniformly sampled point request.
type RequestSample struct {
	Key     string
	IsWrite bool
	// FeedBytes estimates the bytes that the write sent to feeds on all replicas.
	FeedBytes int64
}

// Code implements codec.Coder.
func (m *RequestSample) Code(c *codec.Codec) {
	c.CodeString(&m.Key)
	c.CodeBool(&m.IsWrite)
	codec.CodeInt(c, &m.FeedBytes)
}

// Block is the size of the keys from Start to the next block's Start.
type Block struct {
	Start    string
	KeyCount int64
	// ByteCount is the approximate size of the live keys and values.
	ByteCount int64
}

// Code implements codec.Coder.
func (m *Block) Code(c *codec.Codec) {
	c.CodeString(&m.Start)
	codec.CodeInt(c, &m.KeyCount)
	codec.CodeInt(c, &m.ByteCount)
}

// IndexUsage is the state of one index on one shard.
type IndexUsage struct {
	Definition domain.Index
	IsComplete bool
	// RemainingKeyCount is the number of live keys that the backfill has not covered.
	RemainingKeyCount int64
}

// Code implements codec.Coder.
func (m *IndexUsage) Code(c *codec.Codec) {
	m.Definition.Code(c)
	c.CodeBool(&m.IsComplete)
	codec.CodeInt(c, &m.RemainingKeyCount)
}

// UsageReply describes the leader's last complete sampling window.
type UsageReply struct {
	Header
	// Window is zero until the leader has completed a window.
	Window     time.Duration
	ReadCount  int64
	WriteCount int64
	// Samples represent the ReadCount+WriteCount requests with equal weights.
	Samples []RequestSample
	// Blocks are in key order, cover owned spans only, and hold at most a few thousand keys each.
	Blocks     []Block
	KeyCount   int64
	DiskBytes  int64
	IsNearFull bool
	// DiscardedRevision is the compaction revision through which discarding is complete.
	DiscardedRevision domain.Revision
	// ApplyDuration is the part of Window in which the leader was applying log entries.
	ApplyDuration time.Duration
	Indexes       []IndexUsage
}

// Code implements codec.Coder.
func (m *UsageReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	m.Header.Code(c)
	codec.CodeInt(c, &m.Window)
	codec.CodeInt(c, &m.ReadCount)
	codec.CodeInt(c, &m.WriteCount)
	codec.CodeList(c, &m.Samples, (*RequestSample).Code)
	codec.CodeList(c, &m.Blocks, (*Block).Code)
	codec.CodeInt(c, &m.KeyCount)
	codec.CodeInt(c, &m.DiskBytes)
	c.CodeBool(&m.IsNearFull)
	codec.CodeInt(c, &m.DiscardedRevision)
	codec.CodeInt(c, &m.ApplyDuration)
	if c.HasVersion(codec.Version6) {
		codec.CodeList(c, &m.Indexes, (*IndexUsage).Code)
	}
}

// GetKind implements Message.
func (*UsageReply) GetKind() Kind { return 27 }

// MarkBulk implements BulkMessage.
func (*UsageReply) MarkBulk() {}

// IngestRequest asks the leader to store versions with their original revisions, for a restore or
// an import while the catalog refuses clients. Each key's versions must arrive in ascending order;
// one that is not newer than the stored version is skipped, so the request is idempotent. Deadline
// is the remaining TTL. Ingested versions do not reach live feeds. The reply is a Refusal, with
// StatusOK on success.
type IngestRequest struct {
	Target
	// ID is the catalog's IngestID. The first request of an ID must have no Versions: it deletes
	// what the shard holds, or gets StatusNotEmpty if that may include a client's live key.
	ID       uint64
	Versions []domain.StoredVersion
}

// Code implements codec.Coder.
func (m *IngestRequest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Shard)
	codec.CodeInt(c, &m.ID)
	codec.CodeList(c, &m.Versions, (*domain.StoredVersion).Code)
}

// GetKind implements Message.
func (*IngestRequest) GetKind() Kind { return 28 }

// MarkBulk implements BulkMessage.
func (*IngestRequest) MarkBulk() {}

func init() {
	Register[MoveRequest]()
	Register[MoveReply]()
	Register[ReconfigureRequest]()
	Register[TransferRequest]()
	Register[GroupRequest]()
	Register[GroupReply]()
	Register[UsageRequest]()
	Register[UsageReply]()
	Register[IngestRequest]()
}
