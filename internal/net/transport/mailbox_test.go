package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMailboxWakesTheReceiverExactlyWhenItsWaitIsOutdated(t *testing.T) {
	const tickInterval, deadline = 4 * time.Millisecond, 3 * time.Millisecond
	runBatch := func(m *mailbox, nextDeadline time.Duration, duringBatch func()) {
		require.True(t, m.addEvents(0, event{}), "finished background work runs the loop itself")
		m.takeEvents(nil)
		duringBatch()
		require.True(t, m.releaseLoop(tickInterval, nextDeadline, 0))
	}
	postEvent := func(m *mailbox) { require.False(t, m.postEvent(event{}, true)) }
	postDeferrable := func(m *mailbox) { require.False(t, m.postEvent(event{}, false)) }
	for name, test := range map[string]struct {
		act               func(m *mailbox)
		expectedWakeCount int
	}{
		"two posts":                        {func(m *mailbox) { postEvent(m); postEvent(m) }, 1},
		"a post after the wait":            {func(m *mailbox) { m.finishWait(); postEvent(m) }, 0},
		"a deferrable post":                {postDeferrable, 0},
		"a post after a deferrable one":    {func(m *mailbox) { postDeferrable(m); postEvent(m) }, 1},
		"a deferrable post during a batch": {func(m *mailbox) { runBatch(m, deadline, func() { postDeferrable(m) }) }, 0},
		"a batch":                          {func(m *mailbox) { runBatch(m, deadline, func() {}) }, 0},
		"an earlier timer":                 {func(m *mailbox) { runBatch(m, deadline-1, func() {}) }, 1},
		"a post during a batch":            {func(m *mailbox) { runBatch(m, deadline, func() { postEvent(m) }) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			m, wakeCount := newMailbox(1<<20), 0
			require.True(t, m.releaseLoop(tickInterval, deadline, 0))
			require.Equal(t, deadline, m.startWait(0, func() { wakeCount++ }))
			test.act(m)
			require.Equal(t, test.expectedWakeCount, wakeCount)
		})
	}

	m := newMailbox(1 << 20)
	require.Zero(t, m.startWait(0, func() {}), "the receiver has read a tick interval that has ended")
	m.finishWait()
	require.True(t, m.releaseLoop(tickInterval, deadline, 0))
	postEvent(m)
	require.Zero(t, m.startWait(0, func() {}), "an event was posted before the wait")
}

func TestDeferrableEventRunsWithTheNextTimerOrWhenTheTicksEnd(t *testing.T) {
	const tickInterval, deadline = 4 * time.Millisecond, 3 * time.Millisecond
	m := newMailbox(1 << 20)
	require.True(t, m.releaseLoop(tickInterval, deadline, 0))
	require.False(t, m.postEvent(event{}, false))
	require.False(t, m.poll(deadline-1))
	require.True(t, m.poll(deadline))
	require.Len(t, m.takeEvents(nil), 1)

	require.False(t, m.postEvent(event{}, false))
	require.False(t, m.releaseLoop(0, deadline, 0), "no tick follows, so the owner must run another batch")
	require.Len(t, m.takeEvents(nil), 1)
	require.True(t, m.releaseLoop(0, deadline, 0))
	require.True(t, m.postEvent(event{}, false), "without ticks, no event is deferred")
}
