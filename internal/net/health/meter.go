package health

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

const (
	windowDuration = time.Second
	// coordinatorWindowDuration is longer, so that each coordinator's minimum is that of several pings.
	coordinatorWindowDuration = 2 * time.Second
	// The time between two measurements is random around meanInterval. A fixed one could stay in phase
	// with the period of a CPU or disk quota, and never see its stalls.
	meanInterval = 100 * time.Millisecond
	// pingedPeerCount bounds the peers that a node pings in turn.
	pingedPeerCount = 3
	pingTimeout     = 2 * time.Second
)

// Log is the part of *raftgroup.Host that a Meter uses.
type Log interface {
	// GetLogWrites returns the durations of all finished log writes, and the age of the current one.
	GetLogWrites() (finished measure.Histogram, currentAge time.Duration)
}

// Meter measures the latencies of one node. It belongs to the node's event loop.
type Meter struct {
	loop *eventloop.Loop
	view *cluster.View
	log  Log
	// logWrites is the histogram at the last measurement.
	logWrites measure.Histogram
	pingCount int

	cpu, disk, roundTrips window
	// coordinatorRoundTrips[i] belongs to member i of the sequencer.
	coordinatorRoundTrips [cluster.MaxSequencerMembers]window
}

// StartMeter measures for as long as loop runs.
func StartMeter(loop *eventloop.Loop, view *cluster.View, log Log) *Meter {
	m := &Meter{loop: loop, view: view, log: log}
	loop.StartTask(func(task *eventloop.Task) {
		for {
			dueTime := loop.GetTime() + meanInterval/2 + time.Duration(loop.Random.Int64N(int64(meanInterval)))
			task.Sleep(dueTime - loop.GetTime())
			m.cpu.addLatency(loop.GetTime(), loop.GetTime()-dueTime, windowDuration)
			m.measureDisk()
			m.pingPeers()
		}
	})
	return m
}

// GetSample returns the current latencies.
func (m *Meter) GetSample() Sample {
	now := m.loop.GetTime()
	return Sample{CPU: m.cpu.getMean(now), Disk: m.disk.getMean(now), Network: max(m.roundTrips.getMinimum(now), m.getSequencerRoundTrip(now))}
}

// getSequencerRoundTrip returns the round trip to a majority of the coordinators, or zero if fewer answer.
func (m *Meter) getSequencerRoundTrip(now time.Duration) time.Duration {
	var minimums []time.Duration
	for index := range m.coordinatorRoundTrips {
		if minimum := m.coordinatorRoundTrips[index].getMinimum(now); minimum != 0 {
			minimums = append(minimums, minimum)
		}
	}
	slices.Sort(minimums)
	if majorityIndex := len(m.view.GetState().Sequencer.Members) / 2; majorityIndex < len(minimums) {
		return minimums[majorityIndex]
	}
	return 0
}

// measureDisk includes the current write. A disk with a quota finishes many writes quickly and then
// stalls, so the mean of the finished ones is far below what a request waits.
func (m *Meter) measureDisk() {
	finished, currentAge := m.log.GetLogWrites()
	if latency := max(finished.GetMeanSince(&m.logWrites), currentAge); latency > 0 {
		m.disk.addLatency(m.loop.GetTime(), latency, windowDuration)
	}
	m.logWrites = finished
}

// pingPeers pings the next Raft peer and the next coordinator.
func (m *Meter) pingPeers() {
	state := m.view.GetState()
	peers, members := ListPeers(state, m.loop.ID), state.Sequencer.Members
	if len(peers) == 0 || len(members) == 0 {
		return
	}
	m.pingCount++
	m.pingNode(peers[m.pingCount%min(len(peers), pingedPeerCount)], &m.roundTrips, windowDuration)
	index := m.pingCount % len(members)
	m.pingNode(members[index].Node, &m.coordinatorRoundTrips[index], coordinatorWindowDuration)
}

// pingNode ignores a failure, since elections deal with nodes that do not answer.
func (m *Meter) pingNode(node domain.NodeID, roundTrips *window, lifetime time.Duration) {
	startTime := m.loop.GetTime()
	m.loop.Call(node, &wire.LeaderRequest{}, pingTimeout, func(_ wire.Message, err error) {
		if err == nil {
			roundTrips.addLatency(m.loop.GetTime(), m.loop.GetTime()-startTime, lifetime)
		}
	})
}

// ListPeers returns the nodes that share a Raft group with node, ordered by group.
func ListPeers(state *cluster.State, node domain.NodeID) (peers []domain.NodeID) {
	for _, shard := range state.Shards {
		if !shard.HasReplicaOn(node) {
			continue
		}
		for _, replica := range shard.Replicas {
			if peer := replica.ID.GetNode(); peer != node && !slices.Contains(peers, peer) {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}

type measurement struct{ expiryTime, latency time.Duration }

// window holds the measurements that have not expired.
type window []measurement

func (w *window) dropExpired(now time.Duration) {
	*w = slices.DeleteFunc(*w, func(m measurement) bool { return now > m.expiryTime })
}

func (w *window) addLatency(now, latency, lifetime time.Duration) {
	w.dropExpired(now)
	*w = append(*w, measurement{now + lifetime, latency})
}

// getMinimum returns zero only for an empty window.
func (w *window) getMinimum(now time.Duration) (minimum time.Duration) {
	w.dropExpired(now)
	for _, m := range *w {
		if minimum == 0 || m.latency < minimum {
			minimum = max(m.latency, 1)
		}
	}
	return minimum
}

// getMean returns zero only for an empty window.
func (w *window) getMean(now time.Duration) (mean time.Duration) {
	w.dropExpired(now)
	for _, m := range *w {
		mean += max(m.latency/time.Duration(len(*w)), 1)
	}
	return mean
}
