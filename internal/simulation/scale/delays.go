package scale

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// meanPause is the mean time for which a host withholds a node's CPU at once. journal/jitter.md has the fit of this model.
const meanPause = 2 * time.Millisecond

// drawHeavyTailed returns a log-normal duration, whose p99 is ten times its median.
func drawHeavyTailed(random *rand.Rand, mean time.Duration) time.Duration {
	if mean == 0 {
		return 0
	}
	return time.Duration(float64(mean) * math.Exp(random.NormFloat64()-0.5))
}

// drawLinkDelay returns the one-way delay of a packet.
func (c *Cluster) drawLinkDelay() time.Duration {
	roundTrip := c.options.RoundTrip
	return c.world.DrawDuration(roundTrip*4/10, roundTrip*6/10) + drawHeavyTailed(c.world.Random, c.options.Jitter/2)
}

// pauseSchedule pauses a loop for share of the time: until endTime, and again from nextTime. The zero value never does.
type pauseSchedule struct {
	// random is separate from the world's, so that two builds get the same pauses.
	random            *rand.Rand
	share             float64
	endTime, nextTime time.Duration
}

// SetPausedShare pauses the loop of each selected node at random, for share of the time. share must be below 1.
func (c *Cluster) SetPausedShare(share float64, isSelected func(domain.NodeID) bool) {
	for _, p := range c.processes {
		if isSelected(p.record.ID) {
			p.pauses = pauseSchedule{random: rand.New(rand.NewPCG(c.options.Seed, uint64(p.record.ID))), share: share, nextTime: p.GetTime()}
		}
	}
}

// findResumeTime returns the first time, from now, outside a pause.
func (s *pauseSchedule) findResumeTime(now time.Duration) time.Duration {
	for s.share > 0 && s.nextTime <= now {
		s.endTime = s.nextTime + drawHeavyTailed(s.random, meanPause)
		gap := s.random.ExpFloat64() * float64(meanPause) * (1/s.share - 1)
		s.nextTime = s.endTime + 1 + time.Duration(min(gap, float64(time.Hour)))
	}
	return max(now, s.endTime)
}
