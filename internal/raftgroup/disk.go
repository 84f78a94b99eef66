package raftgroup

import (
	"errors"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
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
	if err := h.loadRecords(record); err != nil {
		return errors.Join(err, h.store.GetLog().Close())
	}
	return nil
}

func (h *Host) loadRecords(record raftstore.DiskRecord) error {
	h.suspicion = rollbackState{witness: h.witness, storeRecord: h.storeSuspicion}
	if err := h.store.DecodeValue(suspicionKey, &h.suspicion.suspicionRecord); err != nil {
		return err
	}
	if failpoint.IsEnabled("restart-ends-suspicion") {
		h.suspicion.Replicas = nil
	}
	return h.openSuspicion(record)
}

// removeReplica removes record from the manifest and the log in the next log write.
func (h *Host) removeReplica(record raftstore.ReplicaRecord) {
	h.suspicion.clearReplica(record.ID)
	h.store.RecordReplica(raftstore.ReplicaRecord{Shard: record.Shard})
	h.store.AddUpdate(wal.Update{Replica: record.ID, Remove: true})
}
