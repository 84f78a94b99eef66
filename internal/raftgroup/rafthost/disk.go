package rafthost

import (
	"errors"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// openDisk opens the log and loads its records. A damaged store is quarantined first.
func (h *Host) openDisk() error {
	err := h.loadStore()
	if errors.Is(err, wal.ErrCorrupt) {
		h.loop.Logger.Error("log is damaged; its replicas will be replaced", "error", err)
		h.store.Alarms.RaiseAlarm(0, cluster.AlarmDamagedLog, err.Error())
		return h.replaceDisk()
	}
	return err
}

func (h *Host) loadStore() error {
	record, err := h.store.OpenLog()
	if err != nil {
		return err
	}
	if err := h.rollbackState.OpenDisk(record, h.options.BootRecord); err != nil {
		return errors.Join(err, h.store.GetLog().Close())
	}
	return nil
}

// removeReplica removes record from the manifest and the log in the next log write.
func (h *Host) removeReplica(record raftstore.ReplicaRecord) {
	h.rollbackState.ClearReplica(record.ID)
	h.store.RecordReplica(raftstore.ReplicaRecord{Shard: record.Shard})
	h.store.AddUpdate(wal.Update{Replica: record.ID, Remove: true})
}
