package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

// The first continuation ends the scan. The replies to the others are late.
func TestCopyThatHasCaughtUpAwaitsNoContinuation(t *testing.T) {
	w := world.New(1)
	t.Cleanup(w.Close)
	source, destination, requestCount := w.StartNode(1), w.StartNode(2), 0
	source.Run(func() {
		eventloop.Handle(source.Loop, func(caller eventloop.Caller, _ *exportRequest) {
			delay := time.Second
			if requestCount++; requestCount == 1 {
				delay /= 10
			}
			source.Loop.RunAfter(delay, func() {
				source.Loop.Reply(caller, &exportReply{Header: wire.Header{Leader: 1}, Progress: copyProgress{Through: 1}, IsLast: true})
			})
		})
	})
	p := &exportPipeline{loop: destination.Loop, throttle: newScanThrottle(0, 0), timeout: exportTimeout, sourceNode: 1}
	var result exportResult
	destination.Run(func() { p.loop.StartTask(func(task *eventloop.Task) { result = p.receiveChunk(task) }) })
	require.True(t, w.RunUntil(time.Second, func() bool { return result.reply != nil }))
	require.Greater(t, requestCount, 1)
	require.Zero(t, p.openCount)
	w.RunFor(exportTimeout)
	require.Empty(t, p.results)
}
