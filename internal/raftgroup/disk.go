package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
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
	marksKey    = "replication/marks"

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

func (m *manifest) findReplica(shard domain.ShardID) *replicaRecord {
	if index := slices.IndexFunc(m.Replicas, func(r replicaRecord) bool { return r.Shard == shard }); index >= 0 {
		return &m.Replicas[index]
	}
	return nil
}

func getDirectoryPrefix(id domain.ReplicaID) string {
	return fmt.Sprintf("%s%x-", replicaPrefix, uint64(id))
}

func (r *replicaRecord) getDirectoryName() string {
	return fmt.Sprint(getDirectoryPrefix(r.ID), r.Generation)
}

// openDisk opens the log and loads its records. A damaged store is quarantined first.
func (h *Host) openDisk() error {
	err := h.loadStore()
	if errors.Is(err, wal.ErrCorrupt) {
		h.loop.Logger.Error("log is damaged; its replicas will be replaced", "error", err)
		h.alarms.raiseAlarm(0, cluster.AlarmDamagedLog, err.Error())
		return h.replaceDisk()
	}
	return err
}

func (h *Host) loadStore() error {
	options := h.options.WAL
	options.MustOmitSalt, options.GetSecret = func() bool { return !h.loop.IsVersionActive(codec.Version5) }, getDiskSecret
	log, err := wal.Open(h.options.FS, h.files.getStorePath(logName), options)
	if err != nil {
		return err
	}
	h.log, h.manifest = log, manifest{}
	if err := h.loadRecords(); err != nil {
		return errors.Join(err, log.Close())
	}
	return nil
}

func (h *Host) loadRecords() error {
	record := diskRecord{Format: diskFormatVersion, Node: h.loop.ID, Disk: domain.DiskID(h.loop.Random.Uint64()>>12 + 1)}
	var marks markList
	var overrides overrideRecord
	var ownerLists ownerListRecord
	var history startHistory
	var storageWitnesses storageWitnessRecord
	h.writer.bootRecord = nil
	h.suspicion = suspicion{storeRecord: h.storeSuspicion}
	if h.log.GetValue(diskKey) == nil {
		if names, err := h.files.listNames(h.files.getStorePath(""), replicaPrefix); err != nil {
			return err
		} else if len(names) > 0 {
			return fmt.Errorf("%w: the log is empty but %s exists", wal.ErrCorrupt, names[0])
		}
	}
	for key, value := range map[string]codec.Coder{
		diskKey: &record, manifestKey: &h.manifest, marksKey: &marks, startsKey: &history, suspicionKey: &h.suspicion.suspicionRecord,
		storageWitnessesKey: &storageWitnesses, overridesKey: &overrides, ownerListsKey: &ownerLists,
	} {
		if data := h.log.GetValue(key); data != nil {
			if err := codec.Decode(data, value); err != nil {
				return fmt.Errorf("%w in %q: %w", ErrUnsupportedData, h.options.Directory, err)
			}
		}
	}
	if record.Format != diskFormatVersion {
		return fmt.Errorf("%w: %q has format %d, expected %d", ErrUnsupportedData, h.options.Directory, record.Format, diskFormatVersion)
	}
	if record.Node != h.loop.ID {
		return fmt.Errorf("%q belongs to node %d, not node %d: check the node ID and the data directory", h.options.Directory, record.Node, h.loop.ID)
	}
	h.witness.reset(record, h.loop.Random.Uint64(), marks, overrides, history)
	h.witnessSelector = witnessSelector{host: h, silencesByNode: map[domain.NodeID]time.Duration{}, sentVersionsByNode: map[domain.NodeID]uint64{}, ownerLists: ownerLists}
	h.witnessSelector.proposer = overrideProposer{host: h, presenceByNode: map[domain.NodeID]coordinatorPresence{}}
	h.witnessSelector.setRecord(storageWitnesses)
	h.copyDetector = copyDetector{fs: h.options.FS, storePath: h.files.getStorePath(""), getFileIdentity: h.options.GetFileIdentity}
	if failpoint.IsEnabled("restart-ends-suspicion") {
		h.suspicion.Replicas = nil
	}
	return h.openSuspicion(record)
}

// recordReplica replaces or, with a zero ID, removes the manifest's record of record.Shard in the
// next log write.
func (h *Host) recordReplica(record replicaRecord) {
	if previous := h.manifest.findReplica(record.Shard); previous != nil && previous.ID != record.ID {
		h.suspicion.clearReplica(previous.ID)
	}
	h.manifest.Replicas = slices.DeleteFunc(h.manifest.Replicas, func(r replicaRecord) bool { return r.Shard == record.Shard })
	if record.ID != 0 {
		h.manifest.Replicas = append(h.manifest.Replicas, record)
	}
	h.writer.addValue(manifestKey, codec.Append(nil, &h.manifest))
}
