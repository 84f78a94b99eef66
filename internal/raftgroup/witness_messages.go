package raftgroup

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// witnessQuery asks for the mark of Disk, or with zero for all marks.
type witnessQuery struct {
	Disk domain.DiskID
	// IsNewWitness is that of the caller's suspicionRecord.
	IsNewWitness bool
	// Mark, unless zero, stands for a witnessReport that precedes the query.
	Mark witness.DurableLSN
	// Coordinators is set by a caller that fetches all marks; see witnessView.
	Coordinators coordinatorList
	// Overrides are pending ones of Disk, which the witness stores before it replies.
	Overrides overrideSet
	// OwnerLists is set in a probe of a coordinator.
	OwnerLists []ownerList
}

// Code implements codec.Coder.
func (m *witnessQuery) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Disk)
	if c.HasVersion(codec.Version4) {
		c.CodeBool(&m.IsNewWitness)
	}
	if c.HasVersion(codec.Version5) {
		m.Mark.Code(c)
		m.Coordinators.Code(c)
		m.Overrides.Code(c)
		codec.CodeList(c, &m.OwnerLists, (*ownerList).Code)
	}
}

// GetKind implements wire.Message.
func (*witnessQuery) GetKind() wire.Kind { return 42 }

// witnessReply holds the witness's mark for the recipient's disk, or the zero mark.
type witnessReply struct {
	Mark witness.DurableLSN
	// MayLackMarks reports that the witness may once have stored a higher mark.
	MayLackMarks bool
	// AllMarks answers a query without a disk.
	AllMarks []witness.DurableLSN
	// ReplacedShards are those of the recoveries in the witness's view. Their leaders must commit nothing more.
	ReplacedShards []domain.ShardID
	// MayLackRecoveries reports a coordinator whose ReplacedShards proves nothing.
	MayLackRecoveries bool
	Coordinators      coordinatorList
	// StorageLists is set only by the owner of the disk; see storageWitnessRecord.
	StorageLists        []storageWitnessList
	StorageListsVersion uint64
	// AdoptedEpoch belongs to StorageLists; see overrideRecord.
	AdoptedEpoch uint64
	// Overrides belong to Mark or to AllMarks.
	Overrides overrideSet
	// OwnerLists answers a query that has some.
	OwnerLists []ownerList
}

// Code implements codec.Coder.
func (m *witnessReply) Code(c *codec.Codec) {
	m.Mark.Code(c)
	if c.HasVersion(codec.Version3) {
		c.CodeBool(&m.MayLackMarks)
	}
	if c.HasVersion(codec.Version4) {
		codec.CodeList(c, &m.AllMarks, (*witness.DurableLSN).Code)
	}
	if c.HasVersion(codec.Version5) {
		codec.CodeList(c, &m.ReplacedShards, func(shard *domain.ShardID, c *codec.Codec) { codec.CodeInt(c, shard) })
		m.Coordinators.Code(c)
		codec.CodeList(c, &m.StorageLists, (*storageWitnessList).Code)
		codec.CodeInt(c, &m.StorageListsVersion)
		c.CodeBool(&m.MayLackRecoveries)
		codec.CodeInt(c, &m.AdoptedEpoch)
		m.Overrides.Code(c)
		codec.CodeList(c, &m.OwnerLists, (*ownerList).Code)
	}
}

// GetKind implements wire.Message.
func (*witnessReply) GetKind() wire.Kind { return 43 }

type witnessReport struct {
	Mark witness.DurableLSN
	// Overrides belong to Mark.
	Overrides overrideSet
}

// Code implements codec.Coder.
func (m *witnessReport) Code(c *codec.Codec) {
	m.Mark.Code(c)
	if c.HasVersion(codec.Version5) {
		m.Overrides.Code(c)
	}
}

// GetKind implements wire.Message.
func (*witnessReport) GetKind() wire.Kind { return 44 }

// positionReply answers a suspect replica, inside a chunkReply. See voteGuard.
type positionReply struct {
	Term uint64
	// Last is the end of the sender's log.
	Last wal.Position
	// Voters is the configuration at AppliedIndex.
	AppliedIndex uint64
	Voters       []domain.ReplicaID
	// IsConfirmedLeader reports that the sender leads, and that a majority knew no later term after the query arrived.
	IsConfirmedLeader bool
}

// Code implements codec.Coder.
func (m *positionReply) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version4, true)
	codec.CodeInt(c, &m.Term)
	codec.CodeInt(c, &m.Last.Index)
	codec.CodeInt(c, &m.Last.Term)
	codec.CodeInt(c, &m.AppliedIndex)
	codec.CodeList(c, &m.Voters, (*domain.ReplicaID).Code)
	c.CodeBool(&m.IsConfirmedLeader)
}

func init() {
	wire.Register[witnessQuery]()
	wire.Register[witnessReply]()
	wire.Register[witnessReport]()
}
