package eventloop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const testTickInterval = 8 * time.Millisecond

func TestTickTriggerWaitsOnlyWhileThereIsAnInterval(t *testing.T) {
	w := world.New(1)
	node := w.StartNode(1)
	var times []time.Duration
	triggerInner := node.Loop.NewTickTrigger(func() { times = append(times, node.Loop.GetTime()) })
	triggerOuter := node.Loop.NewTickTrigger(triggerInner)
	node.Run(triggerOuter)
	require.Len(t, times, 1)

	node.Run(func() { node.Loop.SetTickInterval(testTickInterval) })
	startTime := node.Loop.GetTime()
	node.Run(triggerOuter)
	node.Run(triggerOuter)
	w.RunFor(time.Second)
	require.Equal(t, []time.Duration{startTime, startTime.Truncate(testTickInterval) + testTickInterval}, times)

	node.Run(triggerOuter)
	node.Run(func() { node.Loop.SetTickInterval(0) })
	require.Len(t, times, 3)
}

// delayedSource answers each CollectRequests after delay.
type delayedSource struct {
	loop    *eventloop.Loop
	delay   time.Duration
	isPaced bool
}

func (s *delayedSource) SetPaced(isPaced bool)       { s.isPaced = isPaced }
func (s *delayedSource) CollectRequests(done func()) { s.loop.RunAfter(s.delay, done) }

func TestTickWaitsForItsSourceForAtMostHalfAnInterval(t *testing.T) {
	for delay, expectedPhase := range map[time.Duration]time.Duration{time.Millisecond: 5 * time.Millisecond, time.Hour: 0} {
		w := world.New(1)
		node := w.StartNode(1)
		source, phase := &delayedSource{loop: node.Loop, delay: delay}, time.Duration(-1)
		node.Run(func() {
			node.Loop.SetTickSource(source)
			node.Loop.SetTickInterval(testTickInterval)
			node.Loop.NewTickTrigger(func() { phase = node.Loop.GetTime() % testTickInterval })()
		})
		w.RunFor(2 * testTickInterval)
		require.True(t, source.isPaced)
		require.Equal(t, expectedPhase, phase)
	}
}
