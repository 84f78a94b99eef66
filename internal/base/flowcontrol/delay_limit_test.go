package flowcontrol

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// On the modelled link, each unit of the window above linkWindow adds a millisecond to all requests.
const linkWindow = 40

var testDelayOptions = DelayOptions{
	Min: 10, Resting: 40, Max: 1e6, GrowthFactor: 1.3, BackoffFactor: 0.6, Quantile: 0.5,
	MinToleratedDelay: 3 * time.Millisecond, MaxToleratedDelay: 6 * time.Millisecond, MinSampleCount: 10,
}

// measureMeanWindow runs work that always fills its window for a minute, beside 1,000 requests a second whose latency
// without a queue is getLatency. It returns the mean window after the first 5 s.
func measureMeanWindow(getLatency func(now time.Duration) time.Duration) (meanWindow float64) {
	const startTime, endTime = 5 * time.Second, time.Minute
	limit := NewDelayLimit(testDelayOptions, 1, 0)
	for now := time.Duration(0); now < endTime; now += time.Millisecond {
		window := min(limit.GetLimit(now), 100*linkWindow)
		limit.RecordUsage(window, true)
		limit.AddSample(now, 0, getLatency(now)+time.Duration(max(window-linkWindow, 0)*float64(time.Millisecond)))
		if now >= startTime {
			meanWindow += window / float64((endTime-startTime)/time.Millisecond)
		}
	}
	return meanWindow
}

func TestDelayLimitFillsALinkWhateverItsOwnLatency(t *testing.T) {
	var random *rand.Rand
	drawJitter := func() time.Duration {
		return time.Duration(float64(2*time.Millisecond) * math.Exp(random.NormFloat64()))
	}
	for name, getLatency := range map[string]func(now time.Duration) time.Duration{
		"constant": func(time.Duration) time.Duration { return 2 * time.Millisecond },
		"distant":  func(time.Duration) time.Duration { return 300 * time.Millisecond },
		"jitter":   func(time.Duration) time.Duration { return 2*time.Millisecond + drawJitter() },
		"stalls of 30 ms": func(now time.Duration) time.Duration {
			return 2*time.Millisecond + drawJitter() + max(30*time.Millisecond-now%(170*time.Millisecond), 0)
		},
		"periods of threefold jitter": func(now time.Duration) time.Duration {
			if now%(4*time.Second) >= 2*time.Second {
				return 2*time.Millisecond + 3*drawJitter()
			}
			return 2*time.Millisecond + drawJitter()
		},
		"lasting rise": func(now time.Duration) time.Duration {
			if now >= 10*time.Second {
				return 50 * time.Millisecond
			}
			return 2 * time.Millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			random = rand.New(rand.NewPCG(1, 1))
			window := measureMeanWindow(getLatency)
			t.Logf("mean window %.1f", window)
			require.Greater(t, window, 0.7*linkWindow)
			require.Less(t, window, linkWindow+8.0)
		})
	}
}

func TestDelayLimitStaysAtItsMinimumWhileTheLatencyKeepsRising(t *testing.T) {
	require.Less(t, measureMeanWindow(func(now time.Duration) time.Duration { return now / 20 }), 1.1*testDelayOptions.Min)
}

func TestStalledRequestsDoNotRemoveTheDelayLimit(t *testing.T) {
	limit := NewDelayLimit(testDelayOptions, 1, 0)
	for now := time.Duration(0); now <= time.Second; now += time.Millisecond {
		limit.AddSample(now, 0, time.Millisecond)
	}
	require.InDelta(t, 2*testDelayOptions.Resting, limit.GetLimit(time.Second+AdjustmentInterval), 0)
}
