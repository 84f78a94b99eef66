package shard

import (
	"math"
	"time"

	"github.com/rovana-cloud/kshard/internal/eventloop"
)

// A round costs about a dozen packets and an fsync on each replica, however few requests it has.
// The pacer starts the rounds of all of a node's shards together, so that they share those, and
// spaces them out with the square root of the load. journal/pacing.md has the measurements.
const (
	maxPaceInterval = 4 * time.Millisecond
	// fullPaceRate is the node's requests per second at which rounds are maxPaceInterval apart.
	// Below minPaceRate they are not delayed.
	fullPaceRate = 16_000
	minPaceRate  = 1_000
)

type pacer struct {
	service  *Service
	waiting  []*leader
	trigger  func()
	timer    *eventloop.Timer
	interval time.Duration
	lastTime time.Duration
	// requestCount counts the requests since the last tick. rate is their smoothed rate per second.
	requestCount int
	rate         float64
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
	if delay := p.lastTime + p.interval - loop.GetTime(); delay > 0 {
		p.timer = loop.RunAfter(delay, p.trigger)
		return
	}
	waiting := p.waiting
	p.waiting, p.lastTime = nil, loop.GetTime()
	for _, l := range waiting {
		l.startRound()
	}
}

func (p *pacer) updateInterval() {
	p.rate, p.requestCount = (p.rate+float64(p.requestCount)/tickInterval.Seconds())/2, 0
	// Waiting here rather than in the sequencer client lets later requests join the round.
	p.interval = p.service.sequencer.GetInterval()
	var commitDelay time.Duration
	if p.isBusy() {
		p.interval = max(p.interval, time.Duration(math.Sqrt(min(p.rate/fullPaceRate, 1))*float64(maxPaceInterval)))
		commitDelay = p.interval + time.Millisecond
	}
	p.service.host.SetCommitDelay(commitDelay)
}

func (p *pacer) isBusy() bool { return p.rate >= minPaceRate }
