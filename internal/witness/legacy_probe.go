package witness

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// StorageQuorum is what one coordinator needs, besides the other coordinators, to count toward the attestation of its own disk.
type StorageQuorum struct {
	Coordinator domain.NodeID
	// Nodes are its storage witnesses. IsSatisfied is nil if it has not answered.
	Nodes       []domain.NodeID
	IsSatisfied func(isRunning func(domain.NodeID) bool) bool
}

// ProbeStorageQuorums asks the witnesses as an attester does, so the result holds whichever release they run. It
// is empty if no coordinator can have storage witnesses. getDisk returns the registered disk of a node.
func (s *Service) ProbeStorageQuorums(task *eventloop.Task, getDisk func(domain.NodeID) domain.DiskID, timeout time.Duration) []StorageQuorum {
	if !s.usesStorageWitnesses() {
		return nil
	}
	coordinators := s.getMembers().Coordinators
	quorums := make([]StorageQuorum, len(coordinators))
	task.RunParallel(len(coordinators), func(task *eventloop.Task, index int) {
		owner, quorum := coordinators[index], &legacyQuorum{}
		lsn := s.store.lsns[getDisk(owner)]
		if owner == s.loop.ID {
			lsn = s.own
		}
		task.RunParallel(len(coordinators), func(task *eventloop.Task, index int) {
			if lsn.Disk == 0 {
				return
			}
			message, _ := task.Call(coordinators[index], &query{Disk: lsn.Disk, LSN: lsn}, timeout)
			if response, ok := message.(*reply); ok {
				quorum.addReply(coordinators[index], lsn, response)
			}
		})
		if quorums[index] = (StorageQuorum{Coordinator: owner, Nodes: quorum.listNodes()}); quorum.owner == owner {
			quorums[index].IsSatisfied = quorum.hasWriteQuorum
		}
	})
	return quorums
}
