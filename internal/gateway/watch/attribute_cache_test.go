package watch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
)

const largePodKey, largePodBytes = "/registry/pods/n2/a", 100 * parsedBytesPerCost

func encodeLargePod(nodeName string) []byte {
	return payload.EncodeWithChecksum(largePodKey, fmt.Appendf(nil, `{"apiVersion":"v1","kind":"Pod","metadata":{},"spec":{"nodeName":%q},"status":%q}`, nodeName, strings.Repeat("x", largePodBytes)))
}

// commitUpdates changes the node of one large pod count times.
func (m *model) commitUpdates(count int) {
	var previous domain.KeyValue
	for index := range count {
		current := domain.KeyValue{Key: largePodKey, Version: previous.Version + 1, Value: encodeLargePod(fmt.Sprint(index % 10))}
		current.ModRevision = m.commitEvents(domain.Event{Current: current, Previous: previous})
		previous = current
	}
}

func TestLiveVersionIsParsedOnce(t *testing.T) {
	const eventCount = 200
	m := newModel(t, 1, Options{})
	c := m.openClient()
	c.create(Request{Span: typeSpan, Hint: newNodeHint(0)})
	m.RunFor(settleTime)
	m.commitUpdates(eventCount)
	m.RunFor(settleTime)
	c.requireComplete()
	require.InEpsilon(t, eventCount*largePodBytes/parsedBytesPerCost, m.hub.attributes.cost, 0.2)
}

func TestReplayIsParsedOffTheLoop(t *testing.T) {
	const eventCount = 200
	m := newModel(t, 1, Options{})
	m.commitUpdates(eventCount)
	m.knownRevision, m.maxReplyEventCount = m.revision, 50
	c := m.openClient()
	c.create(Request{Span: typeSpan, Hint: newNodeHint(0), StartRevision: 1})
	m.RunFor(settleTime)
	c.requireComplete()
	require.Equal(t, eventCount, m.readEventCount)
	require.Less(t, m.hub.attributes.cost, eventCount)
}
