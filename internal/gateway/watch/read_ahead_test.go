package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// checkReadAmplification replays events of eventBytes from manyPartCount namespaces through a buffer of 10 MiB. It returns an
// error if that reads each event over twice on average.
func checkReadAmplification(t *testing.T, eventBytes int) error {
	const eventCount, maxRatio = 1000, 2
	m := newModel(t, 1, Options{BufferBytes: 10 << 20, CatchUpBytesPerSecond: 1 << 40})
	m.splitType()
	m.value, m.readDelay = make([]byte, eventBytes), 20*time.Millisecond
	var keys []string
	for index := range manyPartCount {
		keys = append(keys, getNamespacePrefix(index)+string(m.value))
	}
	for range eventCount {
		m.commitEvents(domain.Event{Current: domain.KeyValue{Key: keys[m.Random.IntN(len(keys))], Version: 1, Value: encodePod(0, 0)}})
	}
	m.knownRevision = m.revision
	w := m.openClient().create(Request{Span: typeSpan, StartRevision: 1})
	require.True(t, m.RunUntil(time.Minute, func() bool { return w.eventCount == eventCount }))
	if m.readEventCount > maxRatio*eventCount {
		return fmt.Errorf("the replay has read %d events to send %d", m.readEventCount, eventCount)
	}
	return nil
}

// One large event of each part fills three quarters of the buffer.
func TestKnownIssueLargeEventsOfManyPartsAreReadRepeatedly(t *testing.T) {
	require.NoError(t, checkReadAmplification(t, 20_000))
	knownissue.ExpectFailure(t, checkReadAmplification(t, 120_000), "events to send")
}
