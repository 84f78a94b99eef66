package raftgroup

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
	storeName        = "store"
	logName          = "wal"
	replicaPrefix    = "replica-"
	divergedPrefix   = "diverged-shard-"
	quarantinePrefix = "quarantine-"

	diskKey     = "replication/disk"
	manifestKey = "replication/manifest"

	diskFormatVersion = 1
)

// ErrUnsupportedData marks intact data that this version cannot read. It halts the node.
var ErrUnsupportedData = errors.New("unsupported data")

// errLogRolledBack marks evidence that the log has lost writes, which may be those of any replica.
var errLogRolledBack = errors.New("the log has lost its end")

// diskRecord is rewritten with every log write that changes Raft state.
type diskRecord struct {
	Format   uint64
	Node     domain.NodeID
	Disk     domain.DiskID
	Sequence uint64
}

// Code implements codec.Coder.
func (m *diskRecord) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.Format)
	codec.CodeInt(c, &m.Node)
	codec.CodeInt(c, &m.Disk)
	codec.CodeInt(c, &m.Sequence)
}

// getDiskSecret implements wal.Options.GetSecret with the disk's random ID.
func getDiskSecret(key string, value []byte) uint64 {
	var record diskRecord
	if key != diskKey || codec.Decode(value, &record) != nil {
		return 0
	}
	return uint64(record.Disk)
}

// replicaRecord names the database of one replica.
type replicaRecord struct {
	Shard      domain.ShardID
	ID         domain.ReplicaID
	Generation uint64
}

// Code implements codec.Coder.
func (r *replicaRecord) Code(c *codec.Codec) {
	codec.CodeInt(c, &r.Shard)
	codec.CodeInt(c, &r.ID)
	codec.CodeInt(c, &r.Generation)
}

// manifest lists the node's replicas. Writing it commits a creation, a snapshot or a deletion.
type manifest struct {
	// CatalogVersion is the newest catalog state that changed Replicas. An older state could
	// recreate a deleted voter with an empty log.
	CatalogVersion uint64
	Replicas       []replicaRecord
}

// Code implements codec.Coder.
func (m *manifest) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.CatalogVersion)
	codec.CodeList(c, &m.Replicas, (*replicaRecord).Code)
}

func getDirectoryPrefix(id domain.ReplicaID) string {
	return fmt.Sprintf("%s%x-", replicaPrefix, uint64(id))
}

func (r *replicaRecord) getDirectoryName() string {
	return fmt.Sprint(getDirectoryPrefix(r.ID), r.Generation)
}
