package raftgroup

import (
	"errors"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
)

// openDisk opens the log and loads its records. A damaged store is quarantined first.
func (h *Host) openDisk() error {
	err := h.loadStore()
	if errors.Is(err, wal.ErrCorrupt) {
		h.loop.Logger.Error("log is damaged; its replicas will be replaced", "error", err)
		h.store.alarms.raiseAlarm(0, cluster.AlarmDamagedLog, err.Error())
		return h.replaceDisk()
	}
	return err
}

func (h *Host) loadStore() error {
	record, err := h.store.openLog()
	if err != nil {
		return err
	}
	if err := h.loadRecords(record); err != nil {
		return errors.Join(err, h.store.getLog().Close())
	}
	return nil
}

func (h *Host) loadRecords(record diskRecord) error {
	h.suspicion = suspicion{witness: h.witness, storeRecord: h.storeSuspicion}
	if err := h.store.decodeValue(suspicionKey, &h.suspicion.suspicionRecord); err != nil {
		return err
	}
	if failpoint.IsEnabled("restart-ends-suspicion") {
		h.suspicion.Replicas = nil
	}
	return h.openSuspicion(record)
}

// removeReplica removes record from the manifest and the log in the next log write.
func (h *Host) removeReplica(record replicaRecord) {
	h.suspicion.clearReplica(record.ID)
	h.store.recordReplica(replicaRecord{Shard: record.Shard})
	h.store.addUpdate(wal.Update{Replica: record.ID, Remove: true})
}
