package replica

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// scanPacer keeps the pages and history that a node sends below the rate of its link. Each gateway bounds only its
// own requests, so the replies to all of them would queue in the network, in front of the node's Raft messages.
//
// The node's round trips to the coordinators pass that queue too, and measure it. A node without a tick interval has no
// traffic to protect, and no limit. journal/relist-storm.md and journal/delay-limit.md have the measurements.
type scanPacer struct {
	loop      *eventloop.Loop
	sequencer *sequencer.Client
	// limit is in bytes per second.
	limit *flowcontrol.DelayLimit
	// bucket is charged all replies. Those with priority wait only for priorityBucket, which is charged no others.
	bucket, priorityBucket flowcontrol.TokenBucket
	// sendRate is that of the last period. The current one began at periodStart.
	sendRate    float64
	periodStart time.Duration
	periodBytes int

	triggerProbe func()
	isProbing    bool
}

func newScanPacer(loop *eventloop.Loop, sequencerClient *sequencer.Client) *scanPacer {
	const maxRate = 1 << 40
	thresholds := loop.Tuning.Lists
	p := &scanPacer{loop: loop, sequencer: sequencerClient, limit: flowcontrol.NewDelayLimit(flowcontrol.DelayOptions{
		Min: thresholds.MinReplyRate, Resting: maxRate, Max: maxRate, BackoffFactor: 0.7, GrowthFactor: 1.05,
		MinToleratedDelay: thresholds.ToleratedQueueTime, MaxToleratedDelay: thresholds.ToleratedQueueTime, MinSampleCount: 1,
	}, 1, loop.GetTime())}
	p.triggerProbe = loop.NewTickTrigger(p.probeRoundTrip)
	return p
}

// paceReply runs send when a reply of byteCount bytes is due, possibly before it returns.
func (p *scanPacer) paceReply(byteCount int, hasPriority bool, send func()) {
	if byteCount < p.loop.Tuning.Lists.MinPacedBytes || p.loop.GetTickInterval() == 0 {
		send()
		return
	}
	rate := p.limit.GetLimit(p.loop.GetTime())
	takeTokens := func(bucket *flowcontrol.TokenBucket) time.Duration {
		bucket.Capacity = rate * time.Millisecond.Seconds()
		bucket.Refill(p.loop.GetTime(), rate)
		defer bucket.Take(float64(byteCount))
		return bucket.GetDelay(rate)
	}
	delay := takeTokens(&p.bucket)
	if hasPriority {
		delay = takeTokens(&p.priorityBucket)
	}
	p.limit.RecordUsage(min(p.measureRate(byteCount), rate), delay > 0)
	p.triggerProbe()
	if delay > 0 {
		p.loop.RunAfter(delay, send)
	} else {
		send()
	}
}

// measureRate counts a reply, and returns the recent bytes per second. A burst raises them at once.
func (p *scanPacer) measureRate(byteCount int) float64 {
	now := p.loop.GetTime()
	if elapsed := now - p.periodStart; elapsed >= flowcontrol.AdjustmentInterval {
		p.sendRate, p.periodStart, p.periodBytes = float64(p.periodBytes)/elapsed.Seconds(), now, 0
	}
	p.periodBytes += byteCount
	return max(p.sendRate, float64(p.periodBytes)/flowcontrol.AdjustmentInterval.Seconds())
}

// probeRoundTrip runs in a tick, where the read leaves at once and shares the packets of the node's rounds.
func (p *scanPacer) probeRoundTrip() {
	if p.isProbing {
		return
	}
	p.isProbing = true
	startTime := p.loop.GetTime()
	p.sequencer.Allocate(0, func(sequencer.Range) {
		now := p.loop.GetTime()
		p.isProbing = false
		p.limit.AddSample(now, 0, now-startTime)
	})
}
