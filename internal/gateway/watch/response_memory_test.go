package watch

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/watch/merge"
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

// openReaders returns clients that each watch the namespace from its next event.
func (m *model) openReaders(clientCount, namespace int) (clients []*client) {
	for range clientCount {
		c := m.openClient()
		c.stream.OnStall = c.stream.Close
		c.create(Request{Span: getNamespaceSpan(namespace), StartRevision: m.revision + 1})
		clients = append(clients, c)
	}
	m.RunFor(settleTime)
	return clients
}

func (m *model) putValues(namespace, valueCount, valueSize int) {
	m.value = make([]byte, valueSize)
	for range valueCount {
		m.put(namespace)
	}
	m.RunFor(time.Second)
}

func TestLaggingStreamsDoNotStarveAQuietStream(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 24 << 20})
	quiet := m.openReaders(1, 3)[0]
	for _, c := range m.openReaders(80, 2) {
		c.isPaused = true
		for index := range 20 {
			m.Schedule(time.Duration(index)*time.Second, func() {
				c.setPaused(false)
				c.isPaused = true
			})
		}
	}
	m.putValues(2, 20, 800<<10)
	m.RunFor(3 * time.Second)
	for _, valueSize := range []int{100, 40 << 10, 100} {
		m.putValues(3, 1, valueSize)
		quiet.requireComplete()
	}
}

func TestPausedProvenReadersDoNotStallAnotherReader(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 24 << 20})
	reader, paused := m.openReaders(1, 3)[0], m.openReaders(600, 2)
	m.putValues(3, 1, 300<<10)
	m.putValues(2, 1, 300<<10)
	for _, c := range paused {
		c.requireComplete()
		c.setPaused(true)
	}
	m.putValues(2, 1, 1<<20)
	for _, valueSize := range []int{40 << 10, 300 << 10} {
		m.putValues(3, 20, valueSize)
		reader.requireComplete()
	}
	// Only the first event of the paused streams' size waits for some of them to end.
	m.putValues(3, 10, 1<<20)
	m.RunFor(contendedStallTimeout)
	reader.requireComplete()
}

func TestStreamThatReceivesALargeEventSlowlyIsNotEnded(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 4 << 20})
	clients := m.openReaders(4, 2)
	for index, bytesPerSecond := range []int64{1, 20 << 10, 20 << 10, 20 << 10} {
		clients[index].setPaused(true)
		clients[index].stream.GetTransferredBytes = func() int64 { return bytesPerSecond * int64(m.GetTime()/time.Second) }
	}
	m.putValues(2, 1, 1<<20)
	m.RunFor(3 * stallTimeout)
	for index, c := range clients {
		require.Equal(t, index == 0, c.stream.isClosed, "isClosed of stream %d", index)
	}
}

func TestConnectionsTakeTurnsForResponseMemory(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 24 << 20})
	clients := m.openReaders(600, 2)
	for index, c := range clients {
		c.stream.ConnectionID, c.isPaused = uint64(1+index/120), true
	}
	reader := clients[len(clients)/2]
	reader.stream.ConnectionID, reader.isPaused = 0, false
	m.putValues(2, 1, 1<<20)
	m.RunFor(contendedStallTimeout)
	reader.requireComplete()
}

// slowDownClients makes the clients transfer their responses without ever finishing one.
func (m *model) slowDownClients(clients []*client) {
	for _, c := range clients {
		c.setPaused(true)
		c.stream.GetTransferredBytes = func() int64 { return 20 << 10 * int64(m.GetTime()/time.Second) }
	}
}

// firstSeparateNamespace is the first of those that openSeparateReaders uses.
const firstSeparateNamespace = 10

// openSeparateReaders returns clients that each have their own connection and namespace, and so share no event.
func (m *model) openSeparateReaders(clientCount int) (clients []*client) {
	for index := range clientCount {
		clients = append(clients, m.openReaders(1, firstSeparateNamespace+index)...)
		clients[index].stream.ConnectionID = uint64(1 + index)
	}
	return clients
}

func (m *model) putSeparateValues(namespaceCount, valueSize int) {
	m.value = make([]byte, valueSize)
	for index := range namespaceCount {
		m.put(firstSeparateNamespace + index)
		m.RunFor(5 * time.Millisecond)
	}
	m.RunFor(time.Second)
}

func TestSlowTransfersDoNotDelayAFastStream(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 4 << 20})
	m.slowDownClients(m.openReaders(8, 2))
	reader := m.openReaders(1, 1)[0]
	m.putValues(2, 1, 1<<20)
	m.RunFor(time.Second)
	m.putValues(1, 1, 1<<20)
	reader.requireComplete()
}

func TestPausedConnectionsDoNotDelayAReader(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 24 << 20})
	other, clients := m.openReaders(1, 3)[0], m.openReaders(600, 2)
	for index, c := range clients {
		c.stream.ConnectionID, c.isPaused = uint64(1+index), index != len(clients)/2
	}
	m.putValues(2, 1, 1<<20)
	clients[len(clients)/2].requireComplete()
	m.putValues(3, 1, 1<<20)
	other.requireComplete()
}

func TestKnownSlowReadersOfSeparateEventsDoNotDelayAFastStream(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 4 << 20})
	reader, slow := m.openReaders(1, 2)[0], m.openSeparateReaders(8)
	m.slowDownClients(slow)
	m.putSeparateValues(len(slow), 300<<10)
	m.putValues(2, 1, 300<<10)
	for _, c := range slow {
		c.setPaused(false)
	}
	m.slowDownClients(slow)
	m.putSeparateValues(len(slow), 1<<20)
	m.putValues(2, 1, 1<<20)
	reader.requireComplete()
}

func TestWaitingWatchersShareTheEventOfOneThatGetsMemory(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 4 << 20})
	sharing, separate := m.openReaders(20, 2), m.openSeparateReaders(5)
	m.slowDownClients(slices.Concat(sharing, separate))
	m.putSeparateValues(len(separate), 1<<20)
	m.putValues(2, 1, 1<<20)
	require.Zero(t, sharing[0].watches[0].eventCount)
	separate[len(separate)-1].setPaused(false) // Its response has filled the reserve.
	m.RunFor(settleTime)
	for _, c := range slices.Concat(sharing, separate) {
		c.requireComplete()
	}
	for _, c := range slices.Concat(sharing, separate) {
		m.gateway.Run(c.stream.Close)
	}
	require.Zero(t, m.hub.unread.GetUsed())
	require.Empty(t, m.hub.sharedEvents)
}

// The streams of the tests above share their events, and so rarely exhaust the memory.
func TestPausedStreamsOfSeparateEventsStayWithinTheLimitAndEnd(t *testing.T) {
	const bufferBytes = 8 << 20
	m := newModel(t, 1, Options{BufferBytes: bufferBytes})
	quiet, clients := m.openReaders(1, 2)[0], m.openSeparateReaders(120)
	for _, c := range clients {
		c.stream.ConnectionID, c.isPaused = 1, true
	}
	reader := clients[len(clients)/2]
	reader.stream.ConnectionID, reader.isPaused = 2, false
	m.putSeparateValues(len(clients), 1<<20)
	var unreadBytes int64
	for _, c := range clients {
		unreadBytes += c.unreadBytes
	}
	require.Less(t, unreadBytes, int64(2*bufferBytes))
	for _, valueSize := range []int{100, 300 << 10} {
		m.putValues(2, 1, valueSize)
		quiet.requireComplete()
	}
	m.RunFor(contendedStallTimeout)
	reader.requireComplete()
}

// A stream is not known to be slow before its first slow transfer has ended.
func TestKnownIssueFirstSlowTransfersOfSeparateEventsDelayAFastStream(t *testing.T) {
	m := newModel(t, 1, Options{BufferBytes: 4 << 20})
	reader, slow := m.openReaders(1, 2)[0], m.openSeparateReaders(8)
	m.slowDownClients(slow)
	m.putSeparateValues(len(slow), 1<<20)
	m.putValues(2, 1, 1<<20)
	m.RunFor(2 * stallTimeout)
	var violation error
	if reader.watches[0].eventCount == 0 {
		violation = errors.New("the fast stream has no event")
	}
	knownissue.ExpectFailure(t, violation, "has no event")
}

// An unread response would otherwise retain every event of the log's array.
func TestResponseDoesNotAliasTheTopicLog(t *testing.T) {
	logged := []*etcdwire.Event{{}, {}}
	sent := (&merge.Log{Events: logged}).SelectEvents(0, 1, false, false)
	require.Len(t, sent, 1)
	require.Same(t, logged[0], sent[0])
	require.NotSame(t, &logged[0], &sent[0])
}
