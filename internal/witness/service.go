package witness

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// These durations affect only latency and load.
const (
	callTimeout   = 10 * time.Second
	retryInterval = 50 * time.Millisecond
	// WarningInterval is the time between two log lines of a node that waits.
	WarningInterval = 10 * time.Second
	// writeInterval is the shortest time between two writes of LSNs for which no query waits.
	writeInterval = 25 * time.Millisecond
	// reportInterval is the time between two reports of a node's LSN, or repeatInterval if it has not changed.
	reportInterval = time.Second
	repeatInterval = 10 * time.Second
)

// Log is the node's log, as a store of small records.
type Log interface {
	GetValue(key string) []byte
	// AddValue adds a record to the next write. A nil value deletes it.
	AddValue(key string, value []byte)
	// AdvanceSequence makes the next write raise the Sequence of Service.GetOwnLSN.
	AdvanceSequence()
	// AddCallback runs callback once everything added so far is durable.
	AddCallback(callback func())
}

// Host is all that a Service knows of its node.
type Host interface {
	// GetMembers returns the members in the node's view. Each commit may call it.
	GetMembers() Members
	// ListPeers returns the nodes that share a Raft group with this one.
	ListPeers() []domain.NodeID
	// GetRelay returns the coordinator that combines the node's batches with those of others, or zero.
	GetRelay() domain.NodeID
	// IsStopping is true while the disk is being closed or replaced.
	IsStopping() bool
	// LacksCatalogReplica is false until the cluster has been founded.
	LacksCatalogReplica() bool
	// ListReplacedShards returns the shards of the recoveries in the node's view. isComplete is false if it may have known of more.
	ListReplacedShards() (shards []domain.ShardID, isComplete bool)
	// StoreState adds the result of Service.GetState to the next log write.
	StoreState()
	// LiftSuspicion lets the replicas of a disk that the operator has accepted vote at once.
	LiftSuspicion()
	// ReportRollback must replace the disk. wasUsed is true if the disk has passed a check since its rollback.
	ReportRollback(err error, wasUsed bool)
}

// Disk describes a disk that has just been opened.
type Disk struct {
	ID       domain.DiskID
	Sequence uint64
	// State is that of the last Host.StoreState, or StateWiped for an empty or newly suspect disk.
	State State
	// IsCurrent is true if the BootRecord proves that the disk has lost no write since the last process.
	IsCurrent bool
	// IsSuspect is true if the disk itself shows that it may lack writes.
	IsSuspect bool
	// AcceptanceID names the state of the disk at this start.
	AcceptanceID string
}

// Service is the witness protocol of one node with a disk. Every such node stores the LSNs that it receives and answers
// queries, so one that was absent during a check still refuses a rolled-back disk when it first hears from it.
type Service struct {
	Attester *Attester

	loop *eventloop.Loop
	log  Log
	host Host
	// acceptedID is the value of --accept-copied-disk.
	acceptedID string
	store      store
	writeTimer *eventloop.Timer
	// nextWriteTime is the earliest time for writeTimer, and repeatTime that for a report of the LSN in reported.
	nextWriteTime, repeatTime time.Duration
	reported                  DurableLSN

	own DurableLSN
	openDisk
}

// openDisk is the state of a Service that ends with the disk.
type openDisk struct {
	disk Disk
	// history ends with the current incarnation. isHistoryStored is true once the log has it.
	history         startHistory
	isHistoryStored bool
	phase           checkPhase
	acceptance      acceptance
	legacy          legacyState
	verification
	// round is the one in progress, or nil.
	round *round
}

// NewService returns a Service without a disk. It needs no running loop until Start.
func NewService(loop *eventloop.Loop, log Log, host Host, acceptedID string) *Service {
	s := &Service{loop: loop, log: log, host: host, acceptedID: acceptedID}
	s.store = store{lsns: map[domain.DiskID]DurableLSN{}, changedDisks: map[domain.DiskID]bool{}}
	s.Attester = newAttester(loop, s, host.GetRelay)
	return s
}

// OpenDisk loads the records of disk, which replaces the previous one.
func (s *Service) OpenDisk(disk Disk) error {
	s.mergeTask.Cancel()
	s.own = DurableLSN{Disk: disk.ID, Incarnation: s.loop.Random.Uint64(), Start: disk.Sequence, Sequence: disk.Sequence}
	s.openDisk = openDisk{disk: disk, verification: newVerification(disk)}
	err := errors.Join(s.store.loadRecords(s.log), decodeRecord(s.log, startsKey, &s.history), s.legacy.loadRecords(s.log))
	s.history.addStart(s.own)
	return err
}

// Start makes the node answer queries and send reports.
func (s *Service) Start() {
	eventloop.Handle(s.loop, s.handleQuery)
	eventloop.Handle(s.loop, s.handleBatchQuery)
	eventloop.Handle(s.loop, s.Attester.handleRelayRequest)
	eventloop.Handle(s.loop, s.handleReport)
	eventloop.Handle(s.loop, func(caller eventloop.Caller, refusal *reply) { s.compareOwnLSN(caller.Node, refusal.LSN) })
	s.loop.RunEvery(reportInterval, s.runMaintenance)
	s.loop.RunEvery(WarningInterval, s.warnOfWait)
	s.loop.RunEvery(WarningInterval, s.Attester.runMaintenance)
}

// GetOwnLSN returns the LSN of the node's disk. The pointer stays valid for later disks, and only the log may write through it.
func (s *Service) GetOwnLSN() *DurableLSN { return &s.own }

// AcceptLSN records the lsn of a message from node. It returns false if the message comes from a rolled-back
// disk or is a delayed one of an earlier incarnation; only the sender can tell which.
func (s *Service) AcceptLSN(node domain.NodeID, lsn DurableLSN) bool {
	if known := s.store.lsns[lsn.Disk]; lsn.IsBehind(known) {
		s.loop.NotifyOverPath(node, &reply{LSN: known})
		return false
	}
	s.mergeLSN(lsn)
	return true
}

// compareOwnLSN reports a rollback if the disk lacks the write of remembered, which node has stored.
func (s *Service) compareOwnLSN(node domain.NodeID, remembered DurableLSN) {
	if written := s.history.findWrite(remembered.Sequence); written.IsBehind(remembered) {
		wasUsed := s.phase == phasePassed || written.Incarnation != s.own.Incarnation
		s.host.ReportRollback(fmt.Errorf("disk started at sequence %d, but node %d witnessed %d", written.Start, node, remembered.Sequence), wasUsed)
	}
}

func (s *Service) handleQuery(caller eventloop.Caller, request *query) {
	if s.host.IsStopping() {
		return
	}
	if request.Disk == s.own.Disk {
		if request.LSN.Incarnation == s.own.Incarnation {
			response := s.buildReply(request.Disk)
			response.LSN, response.legacyReplyFields = s.own, s.getLegacyOwnerFields()
			s.loop.Reply(caller, response)
		}
		return
	}
	s.AcceptLSN(caller.Node, request.LSN)
	s.recordCoordinators(request.Coordinators)
	if request.IsAccepted {
		s.adoptAcceptance(caller.Node)
	}
	response := s.buildReply(request.Disk)
	response.MayLackLSNs = response.MayLackLSNs || len(request.Overrides) > 0 // See legacy_record.go.
	response.Overrides = s.listOverrides(request.Disk)
	s.replyWhenDurable(caller, response, request.LSN.Disk != 0)
}

// replyWhenDurable sends response once the log has the store's changes. hasLSN is true if the request had an LSN to store.
func (s *Service) replyWhenDurable(caller eventloop.Caller, response *reply, hasLSN bool) {
	// The caller relies on the reply, so a rollback that loses the request must show in this disk's own sequence number.
	// Reports do not raise that, or two witnesses would keep raising each other's.
	if s.store.isUnnumbered && hasLSN && (s.phase != phaseComparing || s.disk.IsCurrent) {
		s.advanceSequence()
	}
	s.writeChanges()
	s.log.AddCallback(func() { s.loop.Reply(caller, response) })
}

func (s *Service) buildReply(disk domain.DiskID) *reply {
	state := s.getReportedState()
	shards, isComplete := s.host.ListReplacedShards()
	response := &reply{
		LSN: s.store.lsns[disk], MayLackLSNs: state != StateVerified, State: state, StartID: s.own.Incarnation,
		ReplacedShards: shards, MayLackRecoveries: !isComplete, Coordinators: s.getCoordinatorList(), IsListFinal: s.isListFinal(),
	}
	if disk == 0 {
		response.LSNs = append(s.store.listLSNs(), s.history.findWrite(s.own.Sequence))
		return response
	}
	response.LSNs = make([]DurableLSN, len(response.Coordinators.Nodes))
	for index, node := range response.Coordinators.Nodes {
		response.LSNs[index] = s.store.getIncarnation(node)
	}
	return response
}

func (s *Service) handleReport(caller eventloop.Caller, report *Report) {
	if s.AcceptLSN(caller.Node, report.LSN); !s.writeTimer.IsPending() {
		s.writeTimer = s.loop.RunAfter(s.nextWriteTime-s.loop.GetTime(), func() {
			s.nextWriteTime = s.loop.GetTime() + writeInterval
			s.writeChanges()
		})
	}
}

func (s *Service) writeChanges() {
	if !s.host.IsStopping() {
		s.store.writeChanges(s.log, s.loop.IsVersionActive(codec.Version6))
	}
}

// advanceSequence raises the disk's sequence number with the next log write. The first such write of an incarnation stores the history.
func (s *Service) advanceSequence() {
	if !s.isHistoryStored {
		s.isHistoryStored = true
		s.log.AddValue(startsKey, codec.Append(nil, &s.history))
	}
	s.store.isUnnumbered = false
	s.writeChanges()
	s.log.AdvanceSequence()
}

// runMaintenance reports the node's LSN, so that the witnesses also detect a rollback that has lost no attested write.
func (s *Service) runMaintenance() {
	if s.phase != phasePassed || s.host.IsStopping() {
		return
	}
	s.writeChanges()
	s.StartMerge()
	members, now := s.getMembers(), s.loop.GetTime()
	isRepeated := now >= s.repeatTime
	if isRepeated {
		s.repeatTime = now + repeatInterval
	}
	for _, node := range slices.Concat(members.Coordinators, members.StorageNodes) {
		if node != s.loop.ID && (isRepeated || s.reported != s.own) {
			s.loop.NotifyOverPath(node, &Report{LSN: s.own})
		}
		// The witness may have lost an incarnation that reached no quorum, and all its acknowledgements would count as superseded.
		if incarnation := s.store.getIncarnation(node); node != s.loop.ID && isRepeated && incarnation.Sequence > 0 {
			s.loop.NotifyOverPath(node, &Report{LSN: incarnation})
		}
	}
	s.reported = s.own
}
