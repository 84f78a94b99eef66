package grpcserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTickIntervalFollowsTheLoad(t *testing.T) {
	var meter loadMeter
	var now time.Duration
	for _, step := range []struct {
		rate     float64
		expected time.Duration
	}{{8_000, 0}, {30_000, shortTickInterval}, {200_000, longTickInterval}, {100, 0}} {
		now += pacingWindow
		require.Equal(t, step.expected, meter.addEvents(now, int(step.rate*pacingWindow.Seconds())), "at %v events/s", step.rate)
	}
}
