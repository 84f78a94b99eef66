package replication

import (
	"fmt"
	"maps"
	"slices"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

// diskMark states how far a disk has been written. All Raft state of a node is in one log, so one
// sequence number covers every vote, term and entry that the node has acknowledged.
type diskMark struct {
	Disk wire.DiskID
	// Incarnation is random for each opening of the disk.
	Incarnation uint64
	// Start is the sequence number that this incarnation found on the disk.
	Start uint64
	// Sequence is durable. It is raised at each start and by each write of Raft state.
	Sequence uint64
}

// Code implements wire.Coder.
func (m *diskMark) Code(c *wire.Codec) {
	wire.CodeInt(c, &m.Disk)
	wire.CodeInt(c, &m.Incarnation)
	wire.CodeInt(c, &m.Start)
	wire.CodeInt(c, &m.Sequence)
}

// isBehind reports whether the incarnation of m started without a write that other attests.
func (m *diskMark) isBehind(other diskMark) bool {
	return m.Disk == other.Disk && m.Incarnation != other.Incarnation && m.Start < other.Sequence
}

type markList struct {
	Marks []diskMark
}

// Code implements wire.Coder.
func (m *markList) Code(c *wire.Codec) {
	wire.CodeList(c, &m.Marks, (*diskMark).Code)
}

// witness remembers the marks of other nodes' disks, and checks this node's disk against theirs.
// Every Raft message carries a mark, so a witness that was absent during the check still refuses a
// rolled-back disk when it first hears from it.
type witness struct {
	host  *Host
	own   diskMark
	marks map[wire.DiskID]diskMark
	// isDirty is true while marks has changes that the log writer lacks.
	isDirty       bool
	scheduleStore func()
	reporter      *markReporter
	copyDetector  copyDetector
	// hasVerifiedPeer records a message from another replica, whose node must have passed its check.
	hasVerifiedPeer bool
}

func (w *witness) reset(record diskRecord, stored markList) {
	w.own = diskMark{Disk: record.Disk, Incarnation: w.host.loop.Random.Uint64(), Start: record.Sequence, Sequence: record.Sequence}
	// The marks of others outlive a replaced store.
	w.isDirty = w.marks != nil
	if w.marks == nil {
		w.marks = map[wire.DiskID]diskMark{}
		for _, mark := range stored.Marks {
			w.marks[mark.Disk] = mark
		}
	}
}

func (w *witness) registerHandlers() {
	h := w.host
	w.scheduleStore, w.reporter = newThrottledTrigger(h.loop, w.storeMarks), newMarkReporter(h)
	eventloop.Handle(h.loop, w.handleQuery)
	eventloop.Handle(h.loop, func(caller eventloop.Caller, report *witnessReport) {
		w.acceptMark(caller.Node, report.Mark)
		w.scheduleStore()
	})
	eventloop.Handle(h.loop, func(caller eventloop.Caller, reply *witnessReply) { w.compareOwnMark(caller.Node, reply.Mark) })
}

func (w *witness) handleQuery(caller eventloop.Caller, query *witnessQuery) {
	h, reply := w.host, &witnessReply{Mark: w.marks[query.Disk], MayLackMarks: w.mayLackMarks(caller.Node)}
	if h.isStopping() {
		return
	}
	// The caller relies on the answer after a power loss of this node.
	w.storeMarks()
	h.writer.addCallback(func() { h.loop.Reply(caller, reply) })
}

// mayLackMarks reports whether this node must not count toward a quorum for the disk of owner, whose
// list of witnesses may be as old as that disk.
//
// A coordinator without a catalog replica has been wiped, or has been removed and has a stale catalog state
// after a restart. It gets a replica from a majority of the others, which also repeat their marks to it.
func (w *witness) mayLackMarks(owner wire.NodeID) bool {
	h, witnesses := w.host, w.host.options.GetWitnesses()
	if w.copyDetector.isUnconfirmedCopy() || !slices.Contains(witnesses.listNodes(owner), h.loop.ID) {
		return true
	}
	isFounded := h.loop.GetClusterID() != 0 || h.manifest.CatalogVersion != 0
	return isFounded && slices.Contains(witnesses.Coordinators, h.loop.ID) && h.manifest.findReplica(wire.CatalogShard) == nil
}

// acceptMark records the mark of a message from node. It returns false if the message comes from a
// rolled-back disk or is a delayed one of an earlier incarnation; only the sender can tell which.
func (w *witness) acceptMark(node wire.NodeID, mark diskMark) bool {
	known := w.marks[mark.Disk]
	if mark.isBehind(known) {
		w.host.loop.Notify(node, &witnessReply{Mark: known})
		return false
	}
	if mark.Sequence > known.Sequence {
		w.marks[mark.Disk], w.isDirty = mark, true
		w.reporter.scheduleForwarding()
	}
	return true
}

func (w *witness) compareOwnMark(node wire.NodeID, remembered diskMark) {
	if w.own.isBehind(remembered) {
		w.host.reportDamage(fmt.Errorf("disk started at sequence %d, but node %d witnessed %d", w.own.Start, node, remembered.Sequence))
	}
}

// storeMarks passes the marks of others to the log writer. That does not raise the disk's sequence
// number, so a node serves as a witness during its own check.
func (w *witness) storeMarks() {
	if w.isDirty && !w.host.isStopping() {
		w.isDirty = false
		w.host.writer.addValue(marksKey, wire.Append(nil, &markList{Marks: w.listMarks()}))
	}
}

func (w *witness) listMarks() (marks []diskMark) {
	for _, disk := range slices.Sorted(maps.Keys(w.marks)) {
		marks = append(marks, w.marks[disk])
	}
	return marks
}

// publishMarks stores the marks of others and reports this node's own.
func (w *witness) publishMarks() {
	w.storeMarks()
	w.reporter.sendPeriodicReports()
}
