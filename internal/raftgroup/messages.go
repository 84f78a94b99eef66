package raftgroup

import (
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/latency"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// raftMessage is a raftpb.Message whose entries decode without copying. A MsgSnap carries no
// snapshot: it tells the recipient to fetch one.
type raftMessage struct {
	raftstore.PeerHeader
	Type       int32
	LogTerm    uint64
	Index      uint64
	Commit     uint64
	Reject     bool
	RejectHint uint64
	Context    []byte
	Entries    []raftEntry
	IsNearFull bool
	// Usage is that of the sender's disk. It is zero without IsNearFull.
	Usage diskspace.Usage
	// SenderCommit is the sender's commit index. Raft limits Commit to the recipient's log.
	SenderCommit uint64
	// LogChecksum is that of the entry at Index, or zero. A leader sends it until a follower has accepted an append.
	LogChecksum uint32
	// DataChecksum is the result of computeDataChecksum at the sender. It is zero before format version 5.
	DataChecksum uint32
	// StorageListsVersion is set only by v0.5.0, and ignored.
	StorageListsVersion uint64
	// Applied may be the sender's last applied entry, in a pre-vote and its answer; see Group.learnCommitIndex.
	Applied wal.Position
	// FollowerReport and IsCatchingUp describe the sender, in a MsgHeartbeatResp.
	latency.FollowerReport
	IsCatchingUp bool
	// deferral is not encoded.
	deferral wire.Deferral
}

// GetDeferral implements wire.DeferrableMessage.
func (m *raftMessage) GetDeferral() wire.Deferral { return m.deferral }

// Code implements codec.Coder.
func (m *raftMessage) Code(c *codec.Codec) {
	if c.HasVersion(codec.Version6) {
		m.codeCommonFields(c, &m.Commit, &m.RejectHint)
		codec.CodeInt(c, &m.Applied.Index)
		codec.CodeInt(c, &m.Applied.Term)
		codec.CodeInt(c, &m.QuorumLatency)
	} else {
		m.codeFormat5(c)
	}
	if c.HasVersion(codec.Version7) {
		c.CodeBool(&m.IsCatchingUp)
		codec.CodeInt(c, &m.DiskLatency)
		c.CodeBool(&m.HasDiskPenalty)
	}
}

func (m *raftMessage) codeCommonFields(c *codec.Codec, commit, rejectHint *uint64) {
	c.RequireVersion(codec.Version3, true)
	m.PeerHeader.Code(c)
	codec.CodeInt(c, &m.Type)
	codec.CodeInt(c, &m.LogTerm)
	codec.CodeInt(c, &m.Index)
	codec.CodeInt(c, commit)
	c.CodeBool(&m.Reject)
	codec.CodeInt(c, rejectHint)
	c.CodeBytes(&m.Context)
	codec.CodeList(c, &m.Entries, (*raftEntry).Code)
	c.CodeBool(&m.IsNearFull)
	codec.CodeInt(c, &m.SenderCommit)
	codec.CodeInt(c, &m.LogChecksum)
	if c.HasVersion(codec.Version5) {
		codec.CodeInt(c, &m.Usage.TotalBytes)
		codec.CodeInt(c, &m.Usage.FreeBytes)
		codec.CodeInt(c, &m.DataChecksum)
		codec.CodeInt(c, &m.StorageListsVersion)
	}
}

// computeDataChecksum covers the data of the entries. A follower must not acknowledge an altered copy.
func (m *raftMessage) computeDataChecksum() (checksum uint32) {
	for index := range m.Entries {
		checksum = crc32.Update(checksum, crc32.IEEETable, m.Entries[index].Data)
	}
	return checksum
}

// GetKind implements wire.Message.
func (*raftMessage) GetKind() wire.Kind { return 40 }

type raftEntry struct {
	Term  uint64
	Index uint64
	Type  int32
	Data  []byte
}

// Code implements codec.Coder.
func (m *raftEntry) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Term)
	codec.CodeInt(c, &m.Index)
	codec.CodeInt(c, &m.Type)
	c.CodeBytes(&m.Data)
}

func newRaftMessage(header raftstore.PeerHeader, message *raftpb.Message) *raftMessage {
	result := &raftMessage{
		PeerHeader: header, Type: int32(message.GetType()), LogTerm: message.GetLogTerm(), Index: message.GetIndex(),
		Commit: message.GetCommit(), Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
	}
	for _, entry := range message.Entries {
		result.Entries = append(result.Entries, raftEntry{entry.GetTerm(), entry.GetIndex(), int32(entry.GetType()), entry.Data})
	}
	return result
}

func (m *raftMessage) convertToProtobuf() *raftpb.Message {
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&m.Type), From: (*uint64)(&m.From), To: (*uint64)(&m.To), Term: &m.Term,
		LogTerm: &m.LogTerm, Index: &m.Index, Commit: &m.Commit, Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
	}
	for index := range m.Entries {
		entry := &m.Entries[index]
		message.Entries = append(message.Entries, &raftpb.Entry{
			Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data,
		})
	}
	return message
}

// confirmMessage asks a voter whether it has seen a term above Term, or answers that it has not.
type confirmMessage struct {
	raftstore.PeerHeader
	Number  uint64
	IsReply bool
}

// Code implements codec.Coder.
func (m *confirmMessage) Code(c *codec.Codec) {
	m.PeerHeader.Code(c)
	codec.CodeInt(c, &m.Number)
	c.CodeBool(&m.IsReply)
}

// GetKind implements wire.Message.
func (*confirmMessage) GetKind() wire.Kind { return 41 }

// positionQuery asks a voter for its rollback.PositionReply on behalf of a suspect replica.
type positionQuery struct{ raftstore.PeerHeader }

// Code implements codec.Coder.
func (m *positionQuery) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	m.PeerHeader.Code(c)
}

// GetKind implements wire.Message.
func (*positionQuery) GetKind() wire.Kind { return 49 }

func init() {
	wire.Register[positionQuery]()
	wire.Register[raftMessage]()
	wire.Register[confirmMessage]()
}
