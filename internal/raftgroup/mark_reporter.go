package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// markInterval is the shortest time between two forwardings of marks, and between two writes of them.
	markInterval = 25 * time.Millisecond
	// repeatInterval is the interval of reports whose mark has not changed.
	repeatInterval = 10 * time.Second
)

// markReporter sends marks to their witnesses, which then detect a copy of a running node's disk.
//
// A rollback endangers only the entries that some other voter lacks. So each node reports its own
// mark just once a second, and a leader forwards its voters' marks at once while one of them lags.
type markReporter struct {
	host *Host
	// scheduleForwarding must follow each new mark of a peer and each commit of a leader. A commit
	// that the leader's own write completes comes with no new mark of a peer.
	scheduleForwarding func()
	// reported holds the sequence numbers that have been sent since repeatTime.
	reported   map[domain.DiskID]uint64
	repeatTime time.Duration
	// coordinators is Witnesses.Coordinators at repeatTime.
	coordinators []domain.NodeID
	// commitIndexes holds the commit index of each led shard at the last forwarding.
	commitIndexes map[domain.ShardID]uint64
}

func newMarkReporter(h *Host) *markReporter {
	r := &markReporter{host: h, reported: map[domain.DiskID]uint64{}, commitIndexes: map[domain.ShardID]uint64{}}
	r.scheduleForwarding = newThrottledTrigger(h.loop, r.forwardMarks)
	return r
}

// newThrottledTrigger returns a function that schedules callback, at least markInterval after its last run.
func newThrottledTrigger(loop *eventloop.Loop, callback func()) func() {
	var timer *eventloop.Timer
	var nextTime time.Duration
	runCallback := func() {
		nextTime = loop.GetTime() + markInterval
		callback()
	}
	return func() {
		if !timer.IsPending() {
			timer = loop.RunAfter(nextTime-loop.GetTime(), runCallback)
		}
	}
}

// sendPeriodicReports reports the node's own mark. A coordinator also repeats all marks to the other
// coordinators, so that a new or emptied one learns those of nodes that are down.
func (r *markReporter) sendPeriodicReports() {
	h := r.host
	witnesses, now := h.options.GetWitnesses(), h.loop.GetTime()
	if now-r.repeatTime >= repeatInterval || !slices.Equal(witnesses.Coordinators, r.coordinators) {
		r.repeatTime, r.coordinators = now, witnesses.Coordinators
		clear(r.reported)
		if slices.Contains(witnesses.Coordinators, h.loop.ID) {
			for _, mark := range h.witness.listMarks() {
				r.sendMark(mark, witnesses.Coordinators)
			}
		}
	}
	r.reportMark(h.loop.ID, h.witness.own)
}

// forwardMarks reports the marks of all voters of each led group in which a voter is inactive, or
// still lacks an entry that was committed at the last run.
func (r *markReporter) forwardMarks() {
	h := r.host
	for _, group := range h.listActiveGroups() {
		if !group.isRaftLeader {
			continue
		}
		previousIndex, hasLaggingVoter := r.commitIndexes[group.Shard], false
		group.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
			if kind == raft.ProgressTypePeer && (progress.Match < previousIndex || !group.peers.isPeerActive(domain.ReplicaID(id))) {
				hasLaggingVoter = true
			}
		})
		if index := group.hardState.GetCommit(); index != previousIndex {
			r.commitIndexes[group.Shard] = index
			r.scheduleForwarding()
		}
		if hasLaggingVoter {
			r.reportMark(h.loop.ID, h.witness.own)
			for _, voter := range group.applied.Voters {
				r.reportMark(voter.GetNode(), h.witness.marks[group.peers.getPeer(voter).disk])
			}
			h.witness.storeMarks()
		}
	}
}

// reportMark sends mark to the witnesses of owner, unless they have been sent it lately.
func (r *markReporter) reportMark(owner domain.NodeID, mark DurableLSN) {
	if mark.Sequence > r.reported[mark.Disk] {
		r.reported[mark.Disk] = mark.Sequence
		r.sendMark(mark, r.host.options.GetWitnesses().listNodes(owner))
	}
}

func (r *markReporter) sendMark(mark DurableLSN, nodes []domain.NodeID) {
	for _, node := range nodes {
		if node != r.host.loop.ID {
			r.host.loop.NotifyOverPath(node, &witnessReport{Mark: mark})
		}
	}
}
