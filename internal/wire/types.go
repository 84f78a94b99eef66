package wire

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/keyspace"
)

type (
	// NodeID identifies a process of the cluster. Zero means none.
	NodeID uint32
	// ShardID identifies a Raft group.
	ShardID = keyspace.ShardID
	// DiskID is the random identity of a node's data. An empty, corrupt or rolled-back disk gets
	// a new one.
	DiskID uint64
	// ReplicaID is a Raft member ID: a serial number that is never reused, and the hosting node.
	ReplicaID uint64
	// MoveID identifies a move. The moves that involve one shard start in increasing order.
	MoveID uint64
	// Revision is a position in the store's total order. Revisions are sparse and positive.
	Revision int64
)

// CatalogShard is the Raft group of the catalog. It owns no keys.
const CatalogShard ShardID = 0

// NewReplicaID combines a positive serial number with the hosting node.
func NewReplicaID(serial uint32, node NodeID) ReplicaID {
	return ReplicaID(serial)<<32 | ReplicaID(node)
}

// GetNode returns the node that hosts the replica.
func (id ReplicaID) GetNode() NodeID { return NodeID(id) }

// Code implements Coder.
func (id *ReplicaID) Code(c *Codec) { CodeInt(c, id) }

// RequestID identifies a client write across all its attempts. The zero value matches nothing.
type RequestID struct {
	// Session is the random identity of one gateway process.
	Session uint64
	Number  uint64
}

// Code implements Coder.
func (id *RequestID) Code(c *Codec) {
	CodeInt(c, &id.Session)
	CodeInt(c, &id.Number)
}

// KeyValue is one version of a key. A tombstone has only Key and ModRevision. The zero value
// stands for an absent key.
type KeyValue struct {
	Key string
	// Value is opaque to shards. Gateways encode and decode it.
	Value          []byte
	CreateRevision Revision
	ModRevision    Revision
	// Version counts the puts since the key was created, starting at 1.
	Version int64
	Lease   int64
	// Deadline is the shard's elapsed time at which the key expires, or zero without a TTL.
	Deadline time.Duration
}

// IsLive reports whether the version holds a value, as opposed to a tombstone or an absent key.
func (kv *KeyValue) IsLive() bool { return kv.Version != 0 }

// Code implements Coder.
func (kv *KeyValue) Code(c *Codec) {
	c.CodeString(&kv.Key)
	c.CodeBytes(&kv.Value)
	CodeInt(c, &kv.CreateRevision)
	CodeInt(c, &kv.ModRevision)
	CodeInt(c, &kv.Version)
	CodeInt(c, &kv.Lease)
	CodeInt(c, &kv.Deadline)
}

// StoredVersion is a version with the write that produced it.
type StoredVersion struct {
	KeyValue
	Request RequestID
}

// Code implements Coder. Log entries hold this encoding, so it is independent of KeyValue.Code, which
// belongs to replies.
func (v *StoredVersion) Code(c *Codec) {
	c.CodeString(&v.Key)
	c.CodeBytes(&v.Value)
	CodeInt(c, &v.CreateRevision)
	CodeInt(c, &v.ModRevision)
	CodeInt(c, &v.Version)
	CodeInt(c, &v.Lease)
	CodeInt(c, &v.Deadline)
	v.Request.Code(c)
}

// Event is one change. It is a delete if Current is a tombstone, and a create if Previous is not
// live.
type Event struct {
	Current  KeyValue
	Previous KeyValue
}

// Code implements Coder.
func (e *Event) Code(c *Codec) {
	e.Current.Code(c)
	e.Previous.Code(c)
}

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
	// StatusAlteredValue means that the previous value of a write awaits its repair. The write may have
	// applied, so a later attempt must search for it.
	StatusAlteredValue
)

func (s Status) String() string {
	names := [...]string{"ok", "not leader", "not owner", "compacted", "busy", "no space", "unavailable", "not empty", "altered value"}
	if int(s) < len(names) {
		return names[s]
	}
	return fmt.Sprintf("status %d", uint8(s))
}

// Target is embedded in every request to a Raft group.
type Target struct {
	Shard ShardID
}

// GetTarget implements ShardRequest.
func (t *Target) GetTarget() *Target { return t }

// Header is embedded in every reply of a Raft group.
type Header struct {
	Status Status
	// Leader is the node that leads Term, or zero if the replying node knows no leader.
	Leader NodeID
	Term   uint64
}

// GetHeader implements ShardReply.
func (h *Header) GetHeader() *Header { return h }

// Code implements Coder.
func (h *Header) Code(c *Codec) {
	CodeInt(c, &h.Status)
	CodeInt(c, &h.Leader)
	CodeInt(c, &h.Term)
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
