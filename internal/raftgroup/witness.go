package raftgroup

import (
	"fmt"
	"maps"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/witness"
)

type markList struct {
	Marks []witness.DurableLSN
}

// Code implements codec.Coder.
func (m *markList) Code(c *codec.Codec) {
	codec.CodeList(c, &m.Marks, (*witness.DurableLSN).Code)
}

// witnessEnvironment is all that a witness knows of its host.
type witnessEnvironment struct {
	loop         *eventloop.Loop
	getWitnesses func() Witnesses
	view         *witnessView
	// storeValue adds a record to the next log write. awaitWrite calls done once all added records are durable.
	storeValue func(key string, value []byte)
	awaitWrite func(done func())
	// advanceSequence raises the disk's sequence number with the next log write.
	advanceSequence func()
	// isVerified is true once the disk has passed its check, and isStopping while it is closed or replaced.
	isVerified, isStopping func() bool
	// lacksCatalogReplica is false until the cluster has been founded.
	lacksCatalogReplica func() bool
	suspicion           *suspicion
	mayLackRecoveries   func() bool
	listReplacedShards  func() []domain.ShardID
	selector            *witnessSelector
	// onRollback gets wasUsed if the disk has passed a check since its rollback.
	onRollback func(err error, wasUsed bool)
}

// markStore remembers the marks of other nodes' disks, and checks this node's disk against theirs.
// Every Raft message carries a mark, so a witness that was absent during the check still refuses a
// rolled-back disk when it first hears from it.
type markStore struct {
	witnessEnvironment
	own   witness.DurableLSN
	marks map[domain.DiskID]witness.DurableLSN
	// overrideRecord is read through getOverrideRecord.
	overrideRecord overrideRecord
	// isDirty is true while marks or overrideRecord has changes that the log writer lacks.
	isDirty       bool
	scheduleStore func()
	// hasUnnumberedMarks is true if marks or overrideRecord has changed since the last advanceSequence of the witness.
	hasUnnumberedMarks bool
	// history ends with the current incarnation.
	history startHistory
	// wasUnlisted is true if the coordinators have lacked this node during fetchMarks, so that no majority relies on its former disk.
	wasUnlisted bool
	// markSources holds the coordinators that have answered fetchMarks, and whether each had all its marks.
	markSources map[domain.NodeID]bool
}

func (w *markStore) reset(record diskRecord, incarnation uint64, stored markList, overrides overrideRecord, history startHistory) {
	w.own = witness.DurableLSN{Disk: record.Disk, Incarnation: incarnation, Start: record.Sequence, Sequence: record.Sequence}
	w.markSources, w.history = map[domain.NodeID]bool{}, history
	w.history.addStart(w.own)
	// The marks of others outlive a replaced store.
	w.isDirty, w.overrideRecord.AdoptedEpoch = w.marks != nil, overrides.AdoptedEpoch
	if w.marks == nil {
		w.marks, w.overrideRecord = map[domain.DiskID]witness.DurableLSN{}, overrides
		for _, mark := range stored.Marks {
			w.marks[mark.Disk] = mark
		}
	}
}

func (w *markStore) registerHandlers(environment witnessEnvironment) {
	w.witnessEnvironment = environment
	w.scheduleStore = newThrottledTrigger(w.loop, w.storeMarks)
	w.loop.RunEvery(tickInterval, w.fetchMarks)
	eventloop.Handle(w.loop, w.handleQuery)
	eventloop.Handle(w.loop, func(caller eventloop.Caller, report *witnessReport) {
		w.acceptMark(caller.Node, report.Mark)
		w.mergeOverrides(caller.Node, report.Mark, report.Overrides)
		w.scheduleStore()
	})
	eventloop.Handle(w.loop, func(caller eventloop.Caller, reply *witnessReply) { w.compareOwnMark(caller.Node, reply.Mark) })
}

func (w *markStore) handleQuery(caller eventloop.Caller, query *witnessQuery) {
	if query.Disk == w.own.Disk {
		// Another incarnation may lack a list that was current for query.Mark.
		if query.Mark.Incarnation == w.own.Incarnation {
			w.loop.Reply(caller, &witnessReply{
				Mark: w.own, StorageLists: w.selector.getLists(), StorageListsVersion: w.selector.version, AdoptedEpoch: w.getOverrideRecord().AdoptedEpoch,
			})
		}
		return
	}
	w.acceptMark(caller.Node, query.Mark)
	w.mergeOverrides(caller.Node, query.Mark, query.Overrides)
	w.view.recordCoordinators(query.Coordinators)
	reply := &witnessReply{
		Mark: w.marks[query.Disk], MayLackMarks: w.mayLackMarks(caller.Node), ReplacedShards: w.listReplacedShards(), Coordinators: w.view.getCoordinators(),
		MayLackRecoveries: w.mayLackRecoveries(), Overrides: w.listOverrides(query.Disk),
	}
	if query.Disk == 0 {
		// Only other nodes keep the mark that belongs to an override of the own disk.
		reply.Overrides = slices.DeleteFunc(slices.Clone(w.getOverrideRecord().Overrides), func(override witnessOverride) bool { return override.Disk == w.own.Disk })
		if reply.AllMarks = w.listMarks(); w.isVerified() {
			reply.AllMarks = append(reply.AllMarks, w.own)
		} else {
			reply.MayLackMarks = true // The caller may have been the only witness of this node's rollback.
		}
	}
	if len(query.OwnerLists) > 0 {
		w.selector.mergeOwnerLists(query.OwnerLists)
		reply.OwnerLists = w.selector.getOwnerLists()
	}
	if query.IsNewWitness {
		// The caller has forgotten no rollback, and this node's own check may be waiting for it.
		reply.MayLackMarks = w.suspicion.LacksMarks || w.lacksCatalogReplica()
	}
	if w.isStopping() {
		return
	}
	// A rollback that loses an attested mark must show in this disk's own sequence number. Reports do not raise it, or two
	// witnesses would keep raising each other's. Before the check has passed, the number must stay; see checkDisk.
	if w.hasUnnumberedMarks && w.isVerified() && (query.Mark.Disk != 0 || len(query.Overrides) > 0) {
		w.hasUnnumberedMarks = false
		w.advanceSequence()
	}
	// The caller relies on the answer after a power loss of this node.
	w.storeMarks()
	w.awaitWrite(func() { w.loop.Reply(caller, reply) })
}

// mayLackMarks reports whether this node must not count toward a quorum for the disk of owner, whose
// list of witnesses may be as old as that disk.
//
// A coordinator without a catalog replica has been wiped, or has been removed and has a stale catalog state
// after a restart.
func (w *markStore) mayLackMarks(owner domain.NodeID) bool {
	witnesses := w.getWitnesses()
	if w.suspicion.LacksMarks || !slices.Contains(witnesses.listNodes(owner), w.loop.ID) {
		return true
	}
	return slices.Contains(witnesses.Coordinators, w.loop.ID) && w.lacksCatalogReplica()
}

// fetchMarks restores the marks of a wiped, suspect or new witness. Half of the coordinators, without this node, share
// another node with every majority. A witness that has lost marks needs more than half, since the majority that stored them
// may have included a coordinator that has been removed. Answers from all of them also suffice, since no further evidence exists.
// In format 3 the replies have no marks, and the node gets them only from sendPeriodicReports.
func (w *markStore) fetchMarks() {
	if slices.Contains(w.getWitnesses().JoiningCoordinators, w.loop.ID) {
		// The current coordinators still attest marks without this node.
		w.markSources, w.wasUnlisted = map[domain.NodeID]bool{}, true
		return
	}
	sources := w.markSources
	if w.finishFetch(); !w.suspicion.LacksMarks || !w.isVerified() {
		return
	}
	for _, node := range w.listMarkSources() {
		if node == w.loop.ID || sources[node] {
			continue
		}
		query := &witnessQuery{IsNewWitness: w.suspicion.IsNewWitness, Coordinators: w.view.getCoordinators()}
		w.loop.Call(node, query, witnessCallTimeout, func(message wire.Message, _ error) {
			if reply, ok := message.(*witnessReply); ok {
				if failpoint.IsEnabled("wiped-witness-counts-without-marks") {
					reply.AllMarks = nil
				}
				for _, mark := range reply.AllMarks {
					w.raiseMark(mark)
				}
				w.mergeOverrides(node, w.marks[w.own.Disk], reply.Overrides)
				sources[node] = sources[node] || !reply.MayLackMarks
				w.finishFetch()
			}
		})
	}
}

func (w *markStore) listMarkSources() []domain.NodeID {
	witnesses := w.getWitnesses()
	if w.suspicion.IsNewWitness {
		return slices.Concat(witnesses.Coordinators, witnesses.LeavingCoordinators)
	}
	return slices.Clone(witnesses.Coordinators)
}

// finishFetch lets the node count as a witness if fetchMarks has enough answers.
func (w *markStore) finishFetch() {
	if !w.suspicion.LacksMarks || !w.isVerified() {
		return
	}
	witnesses := w.getWitnesses()
	isAnyAbsent := witnesses.IsIncomplete || slices.ContainsFunc(witnesses.Coordinators, func(node domain.NodeID) bool {
		_, hasAnswered := w.markSources[node]
		return !hasAnswered && node != w.loop.ID
	})
	sources := slices.DeleteFunc(w.listMarkSources(), func(node domain.NodeID) bool { return !w.markSources[node] })
	hasNothingToFetch := w.suspicion.IsNewWitness && !w.loop.IsVersionActive(codec.Version4)
	minSourceCount := getMajority(len(witnesses.Coordinators))
	w.wasUnlisted = isAnyAbsent && (w.wasUnlisted || !witnesses.IsIncomplete && !slices.Contains(witnesses.Coordinators, w.loop.ID))
	if w.suspicion.IsNewWitness || w.wasUnlisted {
		minSourceCount = getMajority(len(witnesses.Coordinators) - 1)
	}
	if !isAnyAbsent || hasNothingToFetch || !witnesses.IsIncomplete && len(sources) >= minSourceCount {
		// In format 3, only the stored list tells a node without marks from a wiped one.
		w.markSources, w.isDirty = map[domain.NodeID]bool{}, true
		w.storeMarks()
		w.suspicion.setLacksMarks(false)
	}
}

// acceptMark records the mark of a message from node. It returns false if the message comes from a
// rolled-back disk or is a delayed one of an earlier incarnation; only the sender can tell which.
func (w *markStore) acceptMark(node domain.NodeID, mark witness.DurableLSN) bool {
	known := w.marks[mark.Disk]
	if mark.IsBehind(known) {
		w.loop.NotifyOverPath(node, &witnessReply{Mark: known})
		return false
	}
	w.raiseMark(mark)
	return true
}

func (w *markStore) raiseMark(mark witness.DurableLSN) {
	if mark.Sequence > w.marks[mark.Disk].Sequence {
		w.marks[mark.Disk], w.isDirty, w.hasUnnumberedMarks = mark, true, true
	}
}

func (w *markStore) compareOwnMark(node domain.NodeID, remembered witness.DurableLSN) {
	if start, found := w.history.findConflictingStart(remembered); found {
		wasUsed := w.isVerified() || start.Incarnation != w.own.Incarnation
		w.onRollback(fmt.Errorf("disk started at sequence %d, but node %d witnessed %d", start.Start, node, remembered.Sequence), wasUsed)
	}
}

// storeMarks passes the marks of others to the log writer. That alone does not raise the disk's sequence
// number, so a node serves as a witness during its own check.
func (w *markStore) storeMarks() {
	if w.isDirty && !w.isStopping() {
		w.isDirty = false
		w.storeValue(marksKey, codec.Append(nil, &markList{Marks: w.listMarks()}))
		if len(w.overrideRecord.Overrides) > 0 {
			w.storeValue(overridesKey, codec.Append(nil, &w.overrideRecord))
		}
	}
}

func (w *markStore) listMarks() (marks []witness.DurableLSN) {
	for _, disk := range slices.Sorted(maps.Keys(w.marks)) {
		marks = append(marks, w.marks[disk])
	}
	return marks
}
