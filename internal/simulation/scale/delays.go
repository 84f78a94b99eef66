package scale

import (
	"math"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// meanPause is the mean time for which a host withholds a node's CPU at once. journal/jitter.md has the fit of this model.
const meanPause = 2 * time.Millisecond

// drawHeavyTailed returns a log-normal duration, whose p99 is ten times its median.
func (c *Cluster) drawHeavyTailed(mean time.Duration) time.Duration {
	if mean == 0 {
		return 0
	}
	return time.Duration(float64(mean) * math.Exp(c.world.Random.NormFloat64()-0.5))
}

// drawLinkDelay returns the one-way delay of a packet.
func (c *Cluster) drawLinkDelay() time.Duration {
	roundTrip := c.options.RoundTrip
	return c.world.DrawDuration(roundTrip*4/10, roundTrip*6/10) + c.drawHeavyTailed(c.options.Jitter/2)
}

// SetPausedShare pauses the loop of each selected node at random, for share of the time. share must be below 1.
func (c *Cluster) SetPausedShare(share float64, isSelected func(domain.NodeID) bool) {
	for _, p := range c.processes {
		if isSelected(p.record.ID) {
			p.pausedShare, p.pauseEndTime, p.nextPauseTime = share, p.GetTime(), p.GetTime()
		}
	}
}

// skipPause returns the first time, from now, at which p is not paused.
func (p *process) skipPause() time.Duration {
	for p.pausedShare > 0 && p.nextPauseTime <= p.GetTime() {
		p.pauseEndTime = p.nextPauseTime + p.cluster.drawHeavyTailed(meanPause)
		p.nextPauseTime = p.pauseEndTime + 1 + time.Duration(p.cluster.world.Random.ExpFloat64()*float64(meanPause)*(1/p.pausedShare-1))
	}
	return max(p.GetTime(), p.pauseEndTime)
}
