package raftgroup

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const (
	// markInterval is the shortest time between two writes of marks that no query waits for.
	markInterval = 25 * time.Millisecond
	// repeatInterval is the interval of reports whose mark has not changed.
	repeatInterval = 10 * time.Second
)

// markReporter sends the node's mark to its witnesses once a second. They then also detect a rollback that has
// lost no attested write.
type markReporter struct {
	host *Host
	// reported is the last mark that has been sent since repeatTime.
	reported   witness.DurableLSN
	repeatTime time.Duration
	// coordinators is Witnesses.Coordinators at repeatTime.
	coordinators []domain.NodeID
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
		r.reported = witness.DurableLSN{}
		if slices.Contains(witnesses.Coordinators, h.loop.ID) {
			for _, mark := range h.witness.listMarks() {
				r.sendMark(mark.Disk, mark, witnesses.Coordinators)
			}
		}
	}
	if r.reported != h.witness.own {
		r.reported = h.witness.own
		r.sendMark(r.reported.Disk, r.reported, witnesses.listNodes(h.loop.ID))
	}
}

// sendMark takes the node's mark of disk, which may be zero.
func (r *markReporter) sendMark(disk domain.DiskID, mark witness.DurableLSN, nodes []domain.NodeID) {
	report := witnessReport{Mark: mark}
	if disk != r.host.witness.own.Disk {
		report.Overrides = r.host.witness.listOverrides(disk)
	}
	for _, node := range nodes {
		if node != r.host.loop.ID {
			r.host.loop.NotifyOverPath(node, new(report))
		}
	}
}
