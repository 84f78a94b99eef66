package replica

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScanThrottleFollowsTheCommitLatency(t *testing.T) {
	const mebibyte, maxRate = 1 << 20, 64
	for name, testCase := range map[string]struct {
		// getLatency returns milliseconds for a rate in MiB/s.
		getLatency               func(rate, seconds float64) float64
		minMeanRate, maxMeanRate float64
	}{
		"no traffic":                  {func(_, _ float64) float64 { return 0 }, maxRate, maxRate},
		"low latency at any rate":     {func(rate, _ float64) float64 { return 2 + rate/10 }, 0.9 * maxRate, maxRate},
		"high latency at any rate":    {func(_, _ float64) float64 { return 40 }, 0.9 * maxRate, maxRate},
		"saturation at 20 MiB/s":      {func(rate, _ float64) float64 { return 8 + 10*max(rate-20, 0) }, 14, 20},
		"saturation at any rate":      {func(rate, _ float64) float64 { return 20 + 50*(rate-4) }, 4, 5},
		"other load raises it":        {func(_, seconds float64) float64 { return 5 + 50*min(max(seconds-5, 0), 1) }, 0.9 * maxRate, maxRate},
		"a stall inflates a baseline": {func(rate, seconds float64) float64 { return 8 + 10*max(rate-20, 0) + 500*max(1-seconds, 0) }, 14, 20},
	} {
		for _, isSource := range []bool{true, false} {
			random, throttle := rand.New(rand.NewPCG(1, 1)), newScanThrottle(maxRate*mebibyte, 0)
			rateSum, sampleCount := 0.0, 0
			for now := time.Duration(0); now < time.Minute; now += scanInterval {
				latency := time.Duration(testCase.getLatency(throttle.rate/mebibyte, now.Seconds()) * (0.8 + 0.4*random.Float64()) * float64(time.Millisecond))
				if isSource {
					throttle.recordLatencies(now, latency, 0)
				} else {
					throttle.recordLatencies(now, 0, latency)
				}
				if now > 30*time.Second {
					rateSum, sampleCount = rateSum+throttle.rate/mebibyte, sampleCount+1
				}
			}
			require.GreaterOrEqual(t, rateSum/float64(sampleCount), testCase.minMeanRate, name)
			require.LessOrEqual(t, rateSum/float64(sampleCount), testCase.maxMeanRate, name)
		}
	}
}

func TestScanThrottleIgnoresNoiseThatTheScanDoesNotCause(t *testing.T) {
	const maxRate = 128 << 20
	random, throttle := rand.New(rand.NewPCG(1, 1)), newScanThrottle(maxRate, 0)
	rateSum, sampleCount := 0.0, 0.0
	for now := time.Duration(0); now < 10*time.Minute; now += latencyProbeInterval {
		// The median is 15 ms and the p99 is 35 ms on both shards.
		drawLatency := func() time.Duration { return time.Duration(15e6 * math.Exp(0.37*random.NormFloat64())) }
		throttle.recordLatencies(now, drawLatency(), drawLatency())
		rateSum, sampleCount = rateSum+throttle.rate, sampleCount+1
	}
	t.Logf("mean rate %.0f MiB/s", rateSum/sampleCount/(1<<20))
	require.Greater(t, rateSum/sampleCount, maxRate/3.0)
}

func TestScanKeepsItsRateIfEachChunkTakesARoundTrip(t *testing.T) {
	const bytesPerSecond, duration = 8 << 20, 10 * time.Second
	for _, roundTrip := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
		throttle, byteCount := newScanThrottle(bytesPerSecond, 0), 0
		for now := time.Duration(0); now < duration; now += max(throttle.getDelay(now), roundTrip) {
			byteCount += throttle.reserveScanBytes(now)
			throttle.recordLatencies(now, 0, 0)
		}
		require.InEpsilon(t, bytesPerSecond, float64(byteCount)/duration.Seconds(), 0.1, "round trip %v", roundTrip)
	}
}
