package shard

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/eventloop"
)

// A round costs about a dozen packets and an fsync on each replica, however few requests it has.
// The pacer starts the rounds of all of a node's shards together, so that they share those, and
// spaces them out as the load rises.
const (
	maxPaceInterval = 2 * time.Millisecond
	// fullPaceRate is the node's requests per second at which rounds are maxPaceInterval apart.
	// Below minPaceRate they are not delayed.
	fullPaceRate = 10_000
	minPaceRate  = 3_000
	// sequencerInterval for each node that leads shards bounds the rate of allocations, all of
	// which reach every sequencer member.
	sequencerInterval = 25 * time.Microsecond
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
	state := p.service.view.GetState()
	if p.interval = time.Duration(min(len(state.Shards), len(state.Nodes))) * sequencerInterval; p.interval < maxPaceInterval/4 {
		p.interval = 0
	}
	if p.isBusy() {
		p.interval = max(p.interval, time.Duration(min(p.rate/fullPaceRate, 1)*float64(maxPaceInterval)))
	}
}

func (p *pacer) isBusy() bool { return p.rate >= minPaceRate }
