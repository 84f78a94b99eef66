package catalog

import (
	"encoding/json"
	"errors"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// DetachedMachine implements raftstore.DetachedMachine for the catalog.
type DetachedMachine struct {
	db    *engine.DB
	store *catalogstate.Store
}

// OpenDetachedMachine opens the catalog in db.
func OpenDetachedMachine(db *engine.DB) (*DetachedMachine, error) {
	loaded, _, err := catalogstate.LoadStore(db)
	return &DetachedMachine{db: db, store: loaded}, err
}

// GetState returns the applied state.
func (m *DetachedMachine) GetState() *cluster.State { return m.store.State }

// Apply implements raftstore.Applier.
func (m *DetachedMachine) Apply(batch *engine.Batch, entry raftstore.Entry) (any, error) {
	return (&machine{store: m.store}).Apply(batch, entry)
}

// AdoptSeed stores seed, a cluster.State as JSON, in an empty database.
func (m *DetachedMachine) AdoptSeed(seed []byte) (hasDeletedKeys bool, err error) {
	state := &cluster.State{}
	if err := json.Unmarshal(seed, state); err != nil {
		return false, err
	}
	batch := m.db.NewBatch()
	catalogstate.WriteRecords(batch, catalogstate.DiffStates(m.store.State, state))
	return false, errors.Join(batch.Commit(), batch.Close())
}

func readMembership(disk *rafthost.OfflineStore) (joined membershipRecord, err error) {
	if data := disk.GetValue(membershipKey); data != nil {
		err = catalogstate.DecodeVersioned(data, &joined)
	}
	return joined, err
}

// ReadClusterID returns the cluster that disk belongs to, or zero.
func ReadClusterID(disk *rafthost.OfflineStore) (uint64, error) {
	joined, err := readMembership(disk)
	return joined.ClusterID, err
}

// ReadFormatVersion returns the highest format version that disk knows to be active, or zero.
func ReadFormatVersion(disk *rafthost.OfflineStore) (codec.Version, error) {
	joined, err := readMembership(disk)
	return joined.FormatVersion, err
}

// SetClusterID makes disk belong to the cluster id, in which version is active.
func SetClusterID(disk *rafthost.OfflineStore, id uint64, version codec.Version) {
	disk.RaiseActiveVersion(version)
	disk.SetValue(membershipKey, catalogstate.EncodeVersioned(&membershipRecord{ClusterID: id, FormatVersion: version}))
	disk.SetValue(replacingClusterKey, nil)
}

// HasStoredSpans implements raftstore.DetachedMachine. The catalog has no keys.
func (*DetachedMachine) HasStoredSpans() bool { return false }
