package raftgroup

import (
	"errors"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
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
	var marks markList
	var overrides overrideRecord
	var ownerLists ownerListRecord
	var history startHistory
	var storageWitnesses storageWitnessRecord
	h.suspicion = suspicion{storeRecord: h.storeSuspicion}
	for key, value := range map[string]codec.Coder{
		marksKey: &marks, startsKey: &history, suspicionKey: &h.suspicion.suspicionRecord,
		storageWitnessesKey: &storageWitnesses, overridesKey: &overrides, ownerListsKey: &ownerLists,
	} {
		if err := h.store.decodeValue(key, value); err != nil {
			return err
		}
	}
	h.witness.reset(record, h.loop.Random.Uint64(), marks, overrides, history)
	h.witnessSelector = witnessSelector{host: h, silencesByNode: map[domain.NodeID]time.Duration{}, sentVersionsByNode: map[domain.NodeID]uint64{}, ownerLists: ownerLists}
	h.witnessSelector.proposer = overrideProposer{host: h, presenceByNode: map[domain.NodeID]coordinatorPresence{}}
	h.witnessSelector.setRecord(storageWitnesses)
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
