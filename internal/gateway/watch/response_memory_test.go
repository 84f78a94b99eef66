package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreadStreamsStayWithinTheLimitAndStarveNoReader(t *testing.T) {
	const bufferBytes = 16 << 20
	for valueSize, streamCount := range map[int]int{1 << 20: 300, 15 << 10: 1500} {
		t.Run(fmt.Sprint(valueSize, " bytes"), func(t *testing.T) {
			m := newModel(t, 1, Options{BufferBytes: bufferBytes})
			m.value = make([]byte, valueSize)
			reader := m.openClient()
			reader.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
			m.putEachMillisecond(2, 1, 20*time.Millisecond)
			for range streamCount {
				c := m.openClient()
				c.setPaused(true)
				c.stream.OnStall = c.stream.Close
				c.create(Request{Span: getNamespaceSpan(2), StartRevision: 1})
				m.RunFor(time.Millisecond)
			}
			newcomer := m.openClient().create(Request{Span: getNamespaceSpan(2), StartRevision: m.revision})
			for range 40 {
				m.put(2)
				require.False(t, m.RunUntil(200*time.Millisecond, func() bool { return m.hub.unread.GetUsed() > 2*bufferBytes }))
				reader.requireComplete()
			}
			require.Positive(t, newcomer.eventCount)
		})
	}
}

func TestWatchersThatWaitedForMemoryGetAllEvents(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 4 << 20})
	m.value = make([]byte, 1<<20)
	var clients []*client
	for index := range 40 {
		m.put(index % randomNamespaceCount)
		c := m.openClient()
		c.setPaused(true)
		c.create(m.drawRequest())
		c.create(m.drawRequest())
		clients = append(clients, c)
		m.RunFor(settleTime)
	}
	for _, c := range clients[:10] {
		m.gateway.Run(c.stream.Close)
	}
	for _, c := range clients[10:] {
		c.setPaused(false)
	}
	m.RunFor(20 * time.Second)
	for _, c := range clients[10:] {
		c.requireComplete()
		m.gateway.Run(c.stream.Close)
	}
	m.RunFor(settleTime)
	require.Zero(t, m.hub.unread.GetUsed())
}
