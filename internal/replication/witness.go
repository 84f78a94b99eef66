package replication

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/eventloop"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	// witnessTimeout bounds the wait for absent witnesses, once one has answered.
	witnessTimeout       = 1500 * time.Millisecond
	witnessRetryInterval = 50 * time.Millisecond
	// idleReportInterval is the interval of reports whose mark has not changed.
	idleReportInterval = 10 * time.Second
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
	host    *Host
	own     diskMark
	marks   map[wire.DiskID]diskMark
	isDirty bool

	reportedSequence uint64
	reportTime       time.Duration
}

func (w *witness) reset(record diskRecord, stored markList) {
	w.own = diskMark{Disk: record.Disk, Incarnation: w.host.loop.Random.Uint64(), Start: record.Sequence, Sequence: record.Sequence}
	if w.marks == nil {
		w.marks = map[wire.DiskID]diskMark{}
		for _, mark := range stored.Marks {
			w.marks[mark.Disk] = mark
		}
	}
}

func (w *witness) registerHandlers() {
	loop := w.host.loop
	eventloop.Handle(loop, func(caller eventloop.Caller, query *witnessQuery) {
		loop.Reply(caller, &witnessReply{Mark: w.marks[query.Disk]})
	})
	eventloop.Handle(loop, func(caller eventloop.Caller, report *witnessReport) { w.acceptMark(caller.Node, report.Mark) })
	eventloop.Handle(loop, func(caller eventloop.Caller, reply *witnessReply) { w.compareOwnMark(caller.Node, reply.Mark) })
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
	}
	return true
}

func (w *witness) compareOwnMark(node wire.NodeID, remembered diskMark) {
	if w.own.isBehind(remembered) {
		w.host.reportDamage(fmt.Errorf("disk started at sequence %d, but node %d witnessed %d", w.own.Start, node, remembered.Sequence))
	}
}

func (w *witness) listWitnesses(withPeers bool) []wire.NodeID {
	nodes := slices.Clone(w.host.options.ListWitnesses())
	for _, group := range w.host.groups {
		for _, member := range group.applied.listMembers() {
			if withPeers {
				nodes = append(nodes, member.GetNode())
			}
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node wire.NodeID) bool { return node == w.host.loop.ID })
}

// checkDisk returns once every witness has answered, or one has and witnessTimeout has passed, or
// the host is stopping. A new disk has nothing to check.
func (w *witness) checkDisk(task *eventloop.Task) {
	h := w.host
	hasAnswered := map[wire.NodeID]bool{}
	deadline := h.loop.GetTime() + witnessTimeout
	var answers eventloop.Signal
	for nextQueryTime := time.Duration(0); w.own.Start > 0 && !h.isStopping(); answers.Wait(task, witnessRetryInterval) {
		nodes, now := w.listWitnesses(true), h.loop.GetTime()
		// The only voter of the catalog cannot depend on others, since it supplies their addresses.
		isAlone := len(h.groups) > 0 && h.groups[0].Shard == wire.CatalogShard && len(h.groups[0].applied.Voters) == 1
		absent := slices.DeleteFunc(nodes, func(node wire.NodeID) bool { return hasAnswered[node] })
		if len(absent) == 0 || (now >= deadline && (len(hasAnswered) > 0 || isAlone)) {
			return
		}
		if now < nextQueryTime {
			continue
		}
		nextQueryTime = now + witnessRetryInterval
		for _, node := range absent {
			h.loop.Call(node, &witnessQuery{Disk: w.own.Disk}, witnessTimeout, func(message wire.Message, _ error) {
				if reply, ok := message.(*witnessReply); ok {
					hasAnswered[node] = true
					w.compareOwnMark(node, reply.Mark)
					answers.Broadcast()
				}
			})
		}
	}
}

// publishMarks stores the marks of others and reports this node's own.
func (w *witness) publishMarks() {
	h := w.host
	if w.isDirty {
		var list markList
		for _, disk := range slices.Sorted(maps.Keys(w.marks)) {
			list.Marks = append(list.Marks, w.marks[disk])
		}
		w.isDirty = false
		h.writer.addValue(marksKey, wire.Append(nil, &list))
	}
	if now := h.loop.GetTime(); w.own.Sequence != w.reportedSequence || now-w.reportTime >= idleReportInterval {
		w.reportedSequence, w.reportTime = w.own.Sequence, now
		for _, node := range w.listWitnesses(false) {
			h.loop.Notify(node, &witnessReport{Mark: w.own})
		}
	}
}
