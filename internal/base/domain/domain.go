// Package domain defines the identifiers, revisions and key versions that all roles share. They are plain
// values, so any goroutine may use its own copy.
package domain

import (
	"math"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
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

// MaxLeaseSeconds is the longest TTL that a gateway grants: about 285 years, as in etcd.
const MaxLeaseSeconds = 9_000_000_000

// ShiftDeadlines applies ShiftDeadline to the versions that have a TTL.
func ShiftDeadlines(versions []KeyValue, offset time.Duration) {
	for index := range versions {
		if version := &versions[index]; version.Deadline != 0 {
			version.Deadline = ShiftDeadline(version.Deadline, offset)
		}
	}
}

// ShiftDeadline returns deadline plus offset, limited to the positive range of time.Duration.
func ShiftDeadline(deadline, offset time.Duration) time.Duration {
	return max(deadline+min(offset, math.MaxInt64-max(deadline, 0)), 1)
}

// NewReplicaID combines a positive serial number with the hosting node.
func NewReplicaID(serial uint32, node NodeID) ReplicaID {
	return ReplicaID(serial)<<32 | ReplicaID(node)
}

// GetNode returns the node that hosts the replica.
func (id ReplicaID) GetNode() NodeID { return NodeID(id) }

// Code implements codec.Coder.
func (id *ReplicaID) Code(c *codec.Codec) { codec.CodeInt(c, id) }

// RequestID identifies a client write across all its attempts. The zero value matches nothing.
type RequestID struct {
	// Session is the random identity of one gateway process.
	Session uint64
	Number  uint64
}

// Code implements codec.Coder.
func (id *RequestID) Code(c *codec.Codec) {
	codec.CodeInt(c, &id.Session)
	codec.CodeInt(c, &id.Number)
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
	// HasKeyChecksum is true if the version was read from a record whose key ends with a checksum. It is not encoded.
	HasKeyChecksum bool
}

// IsLive reports whether the version holds a value, as opposed to a tombstone or an absent key.
func (kv *KeyValue) IsLive() bool { return kv.Version != 0 }

// HideTombstone returns the version if it is live, and otherwise the zero value.
func (kv KeyValue) HideTombstone() KeyValue {
	if !kv.IsLive() {
		return KeyValue{}
	}
	return kv
}

// Code implements codec.Coder.
func (kv *KeyValue) Code(c *codec.Codec) {
	c.CodeString(&kv.Key)
	c.CodeBytes(&kv.Value)
	kv.codeMetadata(c)
}

// CodeWithCopiedValue is Code, but a decoded Value does not alias the input.
func (kv *KeyValue) CodeWithCopiedValue(c *codec.Codec) {
	c.CodeString(&kv.Key)
	c.CodeCopiedBytes(&kv.Value)
	kv.codeMetadata(c)
}

func (kv *KeyValue) codeMetadata(c *codec.Codec) {
	codec.CodeInt(c, &kv.CreateRevision)
	codec.CodeInt(c, &kv.ModRevision)
	codec.CodeInt(c, &kv.Version)
	codec.CodeInt(c, &kv.Lease)
	codec.CodeInt(c, &kv.Deadline)
}

// StoredVersion is a version with the write that produced it.
type StoredVersion struct {
	KeyValue
	Request RequestID
}

// Code implements codec.Coder. Log entries hold this encoding, so it is independent of KeyValue.Code, which
// belongs to replies.
func (v *StoredVersion) Code(c *codec.Codec) {
	c.CodeString(&v.Key)
	c.CodeBytes(&v.Value)
	codec.CodeInt(c, &v.CreateRevision)
	codec.CodeInt(c, &v.ModRevision)
	codec.CodeInt(c, &v.Version)
	codec.CodeInt(c, &v.Lease)
	codec.CodeInt(c, &v.Deadline)
	v.Request.Code(c)
}

// Event is one change. It is a delete if Current is a tombstone, and a create if Previous is not
// live.
type Event struct {
	Current  KeyValue
	Previous KeyValue
}

// Code implements codec.Coder.
func (e *Event) Code(c *codec.Codec) {
	e.Current.Code(c)
	if c.IsDecoding() {
		e.Previous.Key = e.Current.Key // Equal keys then share their memory.
	}
	e.Previous.Code(c)
}
