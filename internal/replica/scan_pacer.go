package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// scanPacer keeps the pages and history that a node sends below the rate of its link. Each gateway bounds only its
// own requests, so the replies to all of them would queue in the network, in front of the node's Raft messages.
//
// The node's round trips to the coordinators pass that queue too, and measure it. A node without a tick interval has no
// traffic to protect, and no limit. journal/relist-storm.md has the measurements.
type scanPacer struct {
	loop      *eventloop.Loop
	sequencer *sequencer.Client
	// limit is in bytes per second.
	limit *flowcontrol.AdaptiveLimit
	// bucket is charged all replies. Those with priority wait only for priorityBucket, which is charged no others.
	bucket, priorityBucket flowcontrol.TokenBucket
	// sendRate is that of the last period. The current one began at periodStart.
	sendRate    float64
	periodStart time.Duration
	periodBytes int

	triggerProbe func()
	isProbing    bool
	// probes are those of the last probeWindow, and at least minProbeCount. The shortest is the sample, because only a
	// standing queue delays them all. The waits for a busy CPU come in bursts.
	probes []roundTripProbe
}

const probeWindow, minProbeCount = 100 * time.Millisecond, 3

type roundTripProbe struct {
	endTime, duration time.Duration
}

func newScanPacer(loop *eventloop.Loop, sequencerClient *sequencer.Client) *scanPacer {
	const maxRate = 1 << 40
	thresholds := loop.Tuning.Lists
	p := &scanPacer{loop: loop, sequencer: sequencerClient, probes: make([]roundTripProbe, minProbeCount), limit: flowcontrol.NewAdaptiveLimit(flowcontrol.AdaptiveOptions{
		Min: thresholds.MinReplyRate, Initial: maxRate, Resting: maxRate, Max: maxRate, BackoffFactor: 0.8, GrowthFactor: 1.04,
		ToleratedLatency: thresholds.ToleratedRoundTrip, MinSampleCount: 1, BriefCongestionCount: 3,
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
		p.probes, p.isProbing = append(p.probes, roundTripProbe{now, now - startTime}), false
		for len(p.probes) > minProbeCount && now-p.probes[0].endTime > probeWindow {
			p.probes = p.probes[1:]
		}
		p.limit.AddSample(now, 0, slices.MinFunc(p.probes, func(a, b roundTripProbe) int { return cmp.Compare(a.duration, b.duration) }).duration)
	})
}
