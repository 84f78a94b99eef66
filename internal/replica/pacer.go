package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// A round costs about a dozen packets and an fsync on each replica, however few requests it has.
// The pacer starts the rounds of all of a node's shards together, so that they share those, and at
// most once in each multiple of an interval that grows with the load. Nodes whose clocks agree thus
// start theirs together too, and a replica syncs the entries of several leaders at once.
// journal/pacing.md has the measurements.
const (
	// appliedWriteWeight is the load of applying one successful write, where a request counts one.
	appliedWriteWeight = 3
	// minBusyRate is the requests per second from which background work yields to them.
	minBusyRate = 1_000
)

// paceSteps lists the intervals by descending load per second. Below the last load, a few clients
// that wait for each reply would lose more than the node saves.
var paceSteps = [...]struct {
	minLoad  float64
	interval time.Duration
}{{84_000, 8 * time.Millisecond}, {16_000, 4 * time.Millisecond}, {5_000, 2 * time.Millisecond}}

type pacer struct {
	service  *Service
	waiting  []*leader
	trigger  func()
	timer    *eventloop.Timer
	interval time.Duration
	lastTime time.Duration
	// The counts cover the time since the last tick. The rates are smoothed, and per second.
	requestCount, appliedWriteCount int
	rate, appliedWriteRate          float64
}

func (p *pacer) initialize(service *Service) {
	p.service, p.trigger = service, service.loop.NewTrigger(p.startRounds)
}

func (p *pacer) addLeader(l *leader) {
	if p.waiting = append(p.waiting, l); !p.timer.IsPending() {
		p.trigger()
	}
}

func (p *pacer) startRounds() {
	loop := p.service.loop
	if delay := p.lastTime.Truncate(p.interval) + p.interval - loop.GetTime(); delay > 0 {
		p.timer = loop.RunAfter(delay, p.trigger)
		return
	}
	waiting := p.waiting
	p.waiting, p.lastTime = nil, loop.GetTime()
	for _, l := range waiting {
		l.startRound()
	}
}

// takeRate resets count, and returns its rate averaged with previous.
func takeRate(count *int, previous float64) float64 {
	rate := (previous + float64(*count)/tickInterval.Seconds()) / 2
	*count = 0
	return rate
}

func (p *pacer) updateInterval() {
	p.rate, p.appliedWriteRate = takeRate(&p.requestCount, p.rate), takeRate(&p.appliedWriteCount, p.appliedWriteRate)
	// Waiting here rather than in the sequencer client lets later requests join the round.
	p.interval = p.service.sequencer.GetInterval()
	var commitDelay time.Duration
	for _, step := range paceSteps {
		if p.rate+appliedWriteWeight*p.appliedWriteRate >= step.minLoad {
			p.interval = max(p.interval, step.interval)
			break
		}
	}
	if p.isBusy() {
		commitDelay = max(p.interval, 2*time.Millisecond) + time.Millisecond
	}
	p.service.host.SetCommitDelay(commitDelay)
}

func (p *pacer) isBusy() bool { return p.rate >= minBusyRate }
