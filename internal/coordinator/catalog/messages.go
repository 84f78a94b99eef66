package catalog

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/net/health"
)

// position names the state that the sender of a request has.
type position struct {
	// ClusterID is zero until the sender has joined a cluster.
	ClusterID uint64
	Version   uint64
	// Checksum is the sum of the checksums of the state's records, or zero if it is unknown.
	Checksum uint64
}

// Code implements codec.Coder.
func (m *position) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.ClusterID)
	codec.CodeInt(c, &m.Version)
	if c.HasVersion(codec.Version5) {
		codec.CodeInt(c, &m.Checksum)
	}
}

// delta turns any state from version Base up to Version into the state at Version. With a zero
// Base it holds the whole state. It has no records if the requester is not behind.
type delta struct {
	position
	Base    uint64
	Records []catalogstate.Record
}

// Code implements codec.Coder.
func (m *delta) Code(c *codec.Codec) {
	m.position.Code(c)
	codec.CodeInt(c, &m.Base)
	codec.CodeList(c, &m.Records, (*catalogstate.Record).Code)
}

// pollRequest asks any catalog replica for a state newer than the sender's.
type pollRequest struct {
	position
	// IsUrgent requests changes of routing and history without pacing.
	IsUrgent bool
	// IsImmediate requests a reply without waiting for a change.
	IsImmediate bool
}

// Code implements codec.Coder.
func (m *pollRequest) Code(c *codec.Codec) {
	m.position.Code(c)
	c.CodeBool(&m.IsUrgent)
	c.CodeBool(&m.IsImmediate)
}

// GetKind implements wire.Message.
func (*pollRequest) GetKind() wire.Kind { return 70 }

// pollReply answers a pollRequest.
type pollReply struct {
	wire.Header
	Delta delta
}

// Code implements codec.Coder.
func (m *pollReply) Code(c *codec.Codec) {
	m.Header.Code(c)
	m.Delta.Code(c)
}

// GetKind implements wire.Message.
func (*pollReply) GetKind() wire.Kind { return 71 }

// executeRequest asks the catalog leader to commit a command.
type executeRequest struct {
	position
	Proposal catalogstate.Proposal
}

// Code implements codec.Coder.
func (m *executeRequest) Code(c *codec.Codec) {
	m.position.Code(c)
	m.Proposal.Code(c)
}

// GetKind implements wire.Message.
func (*executeRequest) GetKind() wire.Kind { return 72 }

// executeReply answers an executeRequest. Delta includes the command's effect.
type executeReply struct {
	wire.Header
	Outcome catalogstate.Outcome
	Delta   delta
}

// Code implements codec.Coder.
func (m *executeReply) Code(c *codec.Codec) {
	m.Header.Code(c)
	m.Outcome.Code(c)
	m.Delta.Code(c)
}

// GetKind implements wire.Message.
func (*executeReply) GetKind() wire.Kind { return 73 }

// Report is what a node tells the catalog leader in each heartbeat.
type Report struct {
	catalogstate.Process
	// IsLowOnSpace precedes IsNearFull, at which shards refuse growth.
	IsLowOnSpace, IsNearFull bool
	// SpareBytes is what the disk can take before it is low on space. Without IsLowOnSpace, zero means unknown.
	SpareBytes int64
	// UsableBytes is what the disk can take before it is near full.
	UsableBytes int64
	Latencies   health.Sample
	Alarms      []cluster.Alarm
	// LacksSequencer reports that the node's allocations do not complete, and IsWithdrawn that its
	// gateway accepts no clients.
	LacksSequencer, IsWithdrawn bool
	// IsCold reports that the node is still loading its value cache.
	IsCold bool
	// UnreachablePeers holds the coordinators and storage nodes that do not answer the node.
	UnreachablePeers []domain.NodeID
	// ForeignKeyPrefix, unless empty, is the --etcd-prefix of a recent API server that differs from the cluster's.
	ForeignKeyPrefix string
	// StartID is a random number that changes with each start of the node. The client sets it.
	StartID uint64
	// CPUPercent is the recent CPU time of the process, relative to that of the cores that it may use.
	CPUPercent int64
	// WatchLag is how far the gateway's slowest watch trails.
	WatchLag time.Duration
	// LacksLSNs reports that the node does not yet count as a witness. It is false before format version 5.
	LacksLSNs bool
	// RemovedShardDirectories names kept replicas of removed shards. It is empty before format version 5.
	RemovedShardDirectories []string
	// ClientConnectionCount is that of a gateway, or NoClientService. It is zero before format version 7.
	ClientConnectionCount int64
}

// Code implements codec.Coder.
func (m *Report) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	m.Process.Code(c)
	c.CodeBool(&m.IsLowOnSpace)
	c.CodeBool(&m.IsNearFull)
	codec.CodeInt(c, &m.SpareBytes)
	m.Latencies.Code(c)
	codec.CodeList(c, &m.Alarms, (*cluster.Alarm).Code)
	c.CodeBool(&m.LacksSequencer)
	c.CodeBool(&m.IsWithdrawn)
	codec.CodeList(c, &m.UnreachablePeers, func(id *domain.NodeID, c *codec.Codec) { codec.CodeInt(c, id) })
	c.CodeString(&m.ForeignKeyPrefix)
	if c.HasVersion(codec.Version4) {
		codec.CodeInt(c, &m.StartID)
		codec.CodeInt(c, &m.CPUPercent)
		codec.CodeInt(c, &m.WatchLag)
		c.CodeBool(&m.IsCold)
	}
	if c.HasVersion(codec.Version5) {
		codec.CodeInt(c, &m.UsableBytes)
		c.CodeBool(&m.LacksLSNs)
		codec.CodeList(c, &m.RemovedShardDirectories, func(name *string, c *codec.Codec) { c.CodeString(name) })
	}
	if c.HasVersion(codec.Version7) {
		codec.CodeInt(c, &m.ClientConnectionCount)
	}
}

// heartbeatRequest tells the catalog leader that the sender is alive.
type heartbeatRequest struct {
	position
	Report       Report
	AllocatedIDs allocatedIDs
}

// Code implements codec.Coder.
func (m *heartbeatRequest) Code(c *codec.Codec) {
	m.position.Code(c)
	m.Report.Code(c)
	if c.HasVersion(codec.Version5) {
		m.AllocatedIDs.Code(c)
	}
}

// GetKind implements wire.Message.
func (*heartbeatRequest) GetKind() wire.Kind { return 74 }

// heartbeatReply holds the leader's position, against which the sender checks its own.
type heartbeatReply struct {
	wire.Header
	position
	// LacksState reports that the leader has never had the sender's state. Coordinators is set only then.
	LacksState   bool
	Coordinators []domain.NodeID
}

// Code implements codec.Coder.
func (m *heartbeatReply) Code(c *codec.Codec) {
	m.Header.Code(c)
	m.position.Code(c)
	if c.HasVersion(codec.Version5) {
		c.CodeBool(&m.LacksState)
		codec.CodeList(c, &m.Coordinators, func(node *domain.NodeID, c *codec.Codec) { codec.CodeInt(c, node) })
	}
}

// GetKind implements wire.Message.
func (*heartbeatReply) GetKind() wire.Kind { return 75 }

// adminRequest asks the catalog leader to run its AdminHandler.
type adminRequest struct {
	position
	ID     domain.RequestID
	Method string
	Body   []byte
	// StartVersion and ClientVersion are those of ScopeFence. They are zero before format version 5.
	StartVersion, ClientVersion uint64
}

// Code implements codec.Coder.
func (m *adminRequest) Code(c *codec.Codec) {
	m.position.Code(c)
	m.ID.Code(c)
	c.CodeString(&m.Method)
	c.CodeBytes(&m.Body)
	if c.HasVersion(codec.Version5) {
		codec.CodeInt(c, &m.StartVersion)
		codec.CodeInt(c, &m.ClientVersion)
	}
}

// GetKind implements wire.Message.
func (*adminRequest) GetKind() wire.Kind { return 76 }

// AdminReply answers an adminRequest.
type adminReply struct {
	wire.Header
	Outcome catalogstate.Outcome
	Body    []byte
	Delta   delta
}

// Code implements codec.Coder.
func (m *adminReply) Code(c *codec.Codec) {
	m.Header.Code(c)
	m.Outcome.Code(c)
	c.CodeBytes(&m.Body)
	m.Delta.Code(c)
}

// GetKind implements wire.Message.
func (*adminReply) GetKind() wire.Kind { return 77 }

// MarkBulk implements wire.BulkMessage.
func (*adminReply) MarkBulk() {}

// probeRequest asks any node whether it knows a cluster.
type probeRequest struct{}

// Code implements codec.Coder.
func (*probeRequest) Code(*codec.Codec) {}

// GetKind implements wire.Message.
func (*probeRequest) GetKind() wire.Kind { return 78 }

// probeReply answers a probeRequest.
type probeReply struct {
	// Node has a zero Disk until the node has checked its disk.
	Node cluster.Node
	// ClusterID is not zero if the node knows of a cluster.
	ClusterID uint64
	// Founding is the node's founding record, or nil.
	Founding *catalogstate.BootstrapCluster
	// MaxVersion is Options.MaxVersion.
	MaxVersion codec.Version `json:",omitempty"`
}

// Code implements codec.Coder.
func (m *probeReply) Code(c *codec.Codec) { c.CodeJSON(m) }

// GetKind implements wire.Message.
func (*probeReply) GetKind() wire.Kind { return 79 }

func init() {
	wire.Register[pollRequest]()
	wire.Register[pollReply]()
	wire.Register[executeRequest]()
	wire.Register[executeReply]()
	wire.Register[heartbeatRequest]()
	wire.Register[heartbeatReply]()
	wire.Register[adminRequest]()
	wire.Register[adminReply]()
	wire.Register[probeRequest]()
	wire.Register[probeReply]()
}
