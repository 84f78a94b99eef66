package witness

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// lsnsKey holds an lsnList of all known disks. From format 6, getLSNKey holds an lsnList with only the later LSN of such a disk.
	lsnsKey = "replication/marks"
	// coordinatorsKey holds a coordinatorRecord.
	coordinatorsKey = "replication/coordinators"
	// firstIncarnationDisk is above every real disk ID; see getIncarnationDisk.
	firstIncarnationDisk domain.DiskID = 1 << 53
)

func getLSNKey(disk domain.DiskID) string {
	var buffer [len(lsnsKey) + 17]byte
	return string(strconv.AppendUint(append(buffer[:0], lsnsKey+"/"...), uint64(disk), 16))
}

// getIncarnationDisk returns the ID under which the incarnation number of the witness node is stored and merged, as a DurableLSN.Sequence.
func getIncarnationDisk(node domain.NodeID) domain.DiskID {
	return firstIncarnationDisk + domain.DiskID(node)
}

type lsnList struct{ LSNs []DurableLSN }

// Code implements codec.Coder.
func (m *lsnList) Code(c *codec.Codec) { codec.CodeList(c, &m.LSNs, (*DurableLSN).Code) }

// store holds what a node remembers for others: the highest LSN of each other disk, the witnesses' incarnations and their list.
type store struct {
	lsns         map[domain.DiskID]DurableLSN
	coordinators coordinatorRecord
	// The next fields describe the changes that the log lacks.
	changedDisks                  map[domain.DiskID]bool
	hasNewDisk, hasNewCoordinator bool
	// isUnnumbered is true if the store has changed since it last raised the sequence number of the node's disk.
	isUnnumbered bool
}

// decodeRecord leaves record as it is if log has no value for key.
func decodeRecord(log Log, key string, record codec.Coder) error {
	if data := log.GetValue(key); data != nil {
		if err := codec.Decode(data, record); err != nil {
			return fmt.Errorf("record %q: %w", key, err)
		}
	}
	return nil
}

// loadRecords adds the records of log to the store, whose LSNs thus outlast a replaced disk.
func (s *store) loadRecords(log Log) error {
	s.hasNewDisk, s.hasNewCoordinator = len(s.lsns) > 0, len(s.coordinators.List.Nodes) > 0
	var list lsnList
	if err := decodeRecord(log, lsnsKey, &list); err != nil {
		return err
	}
	for _, listed := range list.LSNs {
		var later lsnList
		if err := decodeRecord(log, getLSNKey(listed.Disk), &later); err != nil {
			return err
		}
		if s.lsns[listed.Disk] = listed; len(later.LSNs) == 1 && later.LSNs[0].Sequence > listed.Sequence {
			s.lsns[listed.Disk] = later.LSNs[0]
		}
	}
	return decodeRecord(log, coordinatorsKey, &s.coordinators)
}

// raiseLSN keeps the higher LSN. If each incarnation lacks a write of the other, either may have had a quorum store it.
// The result then belongs to no incarnation, and so refuses both.
func (s *store) raiseLSN(lsn DurableLSN) {
	known, isKnown := s.lsns[lsn.Disk]
	isConflict := lsn.IsBehind(known) && known.IsBehind(lsn)
	if isConflict {
		lsn = DurableLSN{Disk: lsn.Disk, Sequence: max(lsn.Sequence, known.Sequence)}
	}
	if lsn.Sequence > known.Sequence || isConflict && lsn != known {
		s.lsns[lsn.Disk], s.changedDisks[lsn.Disk] = lsn, true
		s.hasNewDisk, s.isUnnumbered = s.hasNewDisk || !isKnown || isConflict, true
	}
}

func (s *store) getIncarnation(node domain.NodeID) DurableLSN {
	disk := getIncarnationDisk(node)
	return DurableLSN{Disk: disk, Sequence: s.lsns[disk].Sequence}
}

// setCoordinators writes record to the log only if isChanged is true.
func (s *store) setCoordinators(record coordinatorRecord, isChanged bool) {
	if s.coordinators = record; isChanged {
		s.hasNewCoordinator, s.isUnnumbered = true, true
	}
}

func (s *store) listLSNs() []DurableLSN {
	lsns := make([]DurableLSN, 0, len(s.lsns)+1)
	for _, disk := range slices.Sorted(maps.Keys(s.lsns)) {
		lsns = append(lsns, s.lsns[disk])
	}
	return lsns
}

// writeChanges adds the changes to the next write of log. hasDiskKeys is true from format 6.
func (s *store) writeChanges(log Log, hasDiskKeys bool) {
	if s.hasNewDisk || !hasDiskKeys && len(s.changedDisks) > 0 {
		log.AddValue(lsnsKey, codec.Append(nil, &lsnList{LSNs: s.listLSNs()}))
	} else {
		const maxRecordSize = 48
		record := &lsnList{LSNs: make([]DurableLSN, 1)}
		for disk := range s.changedDisks {
			record.LSNs[0] = s.lsns[disk]
			log.AddValue(getLSNKey(disk), codec.Append(make([]byte, 0, maxRecordSize), record))
		}
	}
	if s.hasNewCoordinator {
		log.AddValue(coordinatorsKey, codec.Append(nil, &s.coordinators))
	}
	clear(s.changedDisks)
	s.hasNewDisk, s.hasNewCoordinator = false, false
}

// GetSequences returns the highest sequence number that the node has seen of each other disk.
func (s *Service) GetSequences() map[domain.DiskID]uint64 {
	sequences := map[domain.DiskID]uint64{}
	for disk, lsn := range s.store.lsns {
		if disk < firstIncarnationDisk {
			sequences[disk] = lsn.Sequence
		}
	}
	return sequences
}

// SetSequence makes the node refuse disk exactly if it starts below sequence. It is for the store of a stopped node.
func (s *Service) SetSequence(disk domain.DiskID, sequence uint64) {
	s.store.lsns[disk], s.store.hasNewDisk = DurableLSN{Disk: disk, Sequence: sequence}, true
	s.log.AddValue(getLSNKey(disk), nil)
	s.writeChanges()
}
