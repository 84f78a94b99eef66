package raftstore

import (
	"errors"
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// The layout of Options.Directory:
//
//	store/wal/                      the log of all replicas, and the records below
//	store/marker/SEQUENCE           an empty file that tells the store from a copy of it
//	store/anchor                    an empty file whose change time stands in for the marker's birth time
//	store/replica-ID-GENERATION/    one Pebble database; each snapshot starts a new generation
//	store/diverged-shard-N/         a database that differed from an independent majority
//	store/disputed-replica-*/       a checkpoint of a database that differed without such a majority
//	quarantine-N/                   a former store, kept until its replicas have been replaced
const (
	StoreName        = "store"
	LogName          = "wal"
	ReplicaPrefix    = "replica-"
	DivergedPrefix   = "diverged-shard-"
	QuarantinePrefix = "quarantine-"

	DiskKey     = "replication/disk"
	manifestKey = "replication/manifest"

	DiskFormatVersion = 1
)

// ErrUnsupportedData marks intact data that this version cannot read. It halts the node.
var ErrUnsupportedData = errors.New("unsupported data")

// ErrLogRolledBack marks evidence that the log has lost writes, which may be those of any replica.
var ErrLogRolledBack = errors.New("the log has lost its end")

// DiskRecord is rewritten with every log write that changes Raft state.
type DiskRecord struct {
	Format   uint64
	Node     domain.NodeID
	Disk     domain.DiskID
	Sequence uint64
}

// Code implements codec.Coder.
func (m *DiskRecord) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Format)
	codec.CodeInt(c, &m.Node)
	codec.CodeInt(c, &m.Disk)
	codec.CodeInt(c, &m.Sequence)
}

// decodeDiskID implements wal.Options.GetSecret with the disk's random ID.
func decodeDiskID(key string, value []byte) uint64 {
	var record DiskRecord
	if key != DiskKey || codec.Decode(value, &record) != nil {
		return 0
	}
	return uint64(record.Disk)
}

// ReplicaRecord names the database of one replica.
type ReplicaRecord struct {
	Shard      domain.ShardID
	ID         domain.ReplicaID
	Generation uint64
}

// Code implements codec.Coder.
func (r *ReplicaRecord) Code(c *codec.Codec) {
	codec.CodeInt(c, &r.Shard)
	codec.CodeInt(c, &r.ID)
	codec.CodeInt(c, &r.Generation)
}

// Manifest lists the node's replicas. Writing it commits a creation, a snapshot or a deletion.
type Manifest struct {
	// CatalogVersion is the newest catalog state that changed Replicas. An older state could
	// recreate a deleted voter with an empty log.
	CatalogVersion uint64
	Replicas       []ReplicaRecord
}

// Code implements codec.Coder.
func (m *Manifest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.CatalogVersion)
	codec.CodeList(c, &m.Replicas, (*ReplicaRecord).Code)
}

func getDirectoryPrefix(id domain.ReplicaID) string {
	return fmt.Sprintf("%s%x-", ReplicaPrefix, uint64(id))
}

// GetDirectoryName returns the name of the replica's database directory.
func (r *ReplicaRecord) GetDirectoryName() string {
	return fmt.Sprint(getDirectoryPrefix(r.ID), r.Generation)
}
