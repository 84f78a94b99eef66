package health

import (
	"math"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// checkInterval is the period of the sequencer reads and of the pings by which an idle node notices that it is cut off.
const checkInterval = time.Second

// score is a sum over the services that a node lacks: the sequencer, and each shard. Zero is healthy.
type score int64

// flappingScore is that of a gateway that has stalled recently, but works now.
const flappingScore score = 1

// throttledScore is that of a gateway whose process rarely runs. It equals that of a slow sequencer, which also delays every request.
const throttledScore score = 1 << 20

// severity is one degree of failure. A node counts its own service as failed from minFailedLatency on, and offers
// it to others only below maxHealthyLatency. The gap keeps clients from moving between about equally slow gateways.
type severity struct {
	maxHealthyLatency, minFailedLatency time.Duration
	shardScore, sequencerScore          score
}

// Each score exceeds the sum of the lower ones.
var (
	slow        = severity{maxHealthyLatency: 750 * time.Millisecond, minFailedLatency: 900 * time.Millisecond, shardScore: 2, sequencerScore: 1 << 20}
	unreachable = severity{maxHealthyLatency: unreachableLatency, minFailedLatency: 3 * time.Second, shardScore: 1 << 21, sequencerScore: 1 << 42}
)

// Sequencer is the part of *sequencer.Client that a Monitor uses.
type Sequencer interface {
	Advance(floor domain.Revision, done func())
	GetWaitTime() time.Duration
}

// Monitor derives the latency of the node's services from the table of peers.
type Monitor struct {
	*Prober
	sequencer Sequencer
	// Meter may be nil. A node that it does not show as idle checks the sequencer in each checkInterval, which gives it its tick.
	Meter *Meter
}

// StartMonitor starts the checks of an idle node. needsShards is true for a gateway and for a coordinator. A node with
// readsSequencer reads the sequencer by itself when it is idle.
func StartMonitor(prober *Prober, sequencer Sequencer, needsShards, readsSequencer bool) *Monitor {
	m := &Monitor{Prober: prober, sequencer: sequencer}
	m.needsShards = needsShards
	var age time.Duration
	m.loop.RunEvery(checkInterval, func() {
		if needsShards {
			m.pingNextPeer()
		}
		if age += checkInterval; !readsSequencer && (age > m.coordinatorDelay || m.Meter == nil || !m.Meter.IsIdle()) {
			age = 0
			m.checkSequencer()
		}
	})
	return m
}

// checkSequencer is needed besides the pings, which a coordinator answers even if its member of the sequencer does not run.
func (m *Monitor) checkSequencer() {
	if m.sequencer.GetWaitTime() == 0 {
		m.sequencer.Advance(0, func() {})
	}
}

// LacksSequencer reports whether the node's allocations currently do not complete in time.
func (m *Monitor) LacksSequencer() bool {
	return m.getSequencerLatency((*eventloop.Path).GetLatency) >= unreachableLatency
}

// GetCoordinatorLatency returns the latency of the direct links to a majority of the sequencer's members.
func (m *Monitor) GetCoordinatorLatency() time.Duration {
	return GetMajorityLatency(m.loop, listSequencerNodes(m.view.GetState()), (*eventloop.Path).GetLatency)
}

// getSequencerLatency allows for an allocation of three round trips, the first of them to a relay.
func (m *Monitor) getSequencerLatency(getLatency PathMetric) time.Duration {
	members := listSequencerNodes(m.view.GetState())
	return max(GetMajorityLatency(m.loop, members, getLatency), m.sequencer.GetWaitTime()-2*m.getSequencerRoundTrip())
}

// getSequencerRoundTrip returns the round trip to the nearest majority of the members. A silent member keeps its last
// round trip, so it is left out if the others suffice.
func (m *Monitor) getSequencerRoundTrip() time.Duration {
	members := listSequencerNodes(m.view.GetState())
	roundTrip := GetMajorityLatency(m.loop, members, func(path *eventloop.Path) time.Duration {
		if path.IsSilent() {
			return math.MaxInt64
		}
		return path.RoundTrip
	})
	if roundTrip == math.MaxInt64 {
		return GetMajorityLatency(m.loop, members, getRoundTrip)
	}
	return roundTrip
}

func getRoundTrip(path *eventloop.Path) time.Duration { return path.RoundTrip }

// getMaxLatency assumes that a path without a recent measurement has failed.
func getMaxLatency(path *eventloop.Path) time.Duration {
	return max(path.GetLatency(), path.Age-maxAge)
}

// computeScore sums the scores at degree of the services with minLatency. A leader has direct links to a majority
// of its group, so a node that reaches any majority directly also reaches the leader, at least through a relay.
func (m *Monitor) computeScore(degree severity, getLatency PathMetric, minLatency time.Duration) (sum score) {
	if m.getSequencerLatency(getLatency) >= minLatency {
		sum = degree.sequencerScore
	}
	for _, shard := range m.view.GetState().Shards {
		if shard.ID != domain.CatalogShard && GetMajorityLatency(m.loop, listVoterNodes(shard), getLatency) >= minLatency {
			sum += degree.shardScore
		}
	}
	return sum
}

// getMinScore returns the score of the known failures at degree.
func (m *Monitor) getMinScore(degree severity) score {
	return m.computeScore(degree, (*eventloop.Path).GetLatency, degree.minFailedLatency)
}

// getMaxScore returns the score of the failures at degree that are not known to be absent.
func (m *Monitor) getMaxScore(degree severity) score {
	return m.computeScore(degree, getMaxLatency, degree.maxHealthyLatency)
}

// hasRecentFastReplies reports whether replies have just confirmed that no service is slow.
func (m *Monitor) hasRecentFastReplies() bool {
	return m.computeScore(slow, func(path *eventloop.Path) time.Duration { return max(path.GetLatency(), path.Age) }, slow.minFailedLatency) == 0
}

// isSuspect reports whether a service is slower than a healthy one. Its first condition spares a healthy node the search.
func (m *Monitor) isSuspect() bool {
	return (m.loop.GetTime() < m.surveyEnd || m.sequencer.GetWaitTime() >= slow.maxHealthyLatency) &&
		m.computeScore(slow, (*eventloop.Path).GetLatency, slow.maxHealthyLatency) > 0
}
