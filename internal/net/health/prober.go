// Package health keeps the node's table of peers current, and derives the node's own health from it.
//
// The table is eventloop.Peer, which all calls feed and from which they take their timeouts and routes.
//
//	Prober      pings the peers of which real traffic says too little, and selects a relay while a link is cut
//	Monitor     tells whether the node reaches the sequencer and the shards
//	Withdrawal  compares that with other gateways, and decides whether this one keeps its clients
//	Meter       measures the node's CPU, disk and network for its report
//	Detector    compares those reports, for the controller's decision of where each leader belongs
//
// No result of this package affects safety. Everything in it belongs to the node's event loop.
package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	tickInterval = 100 * time.Millisecond
	// maxAge is the eventloop.Path.Age at which a needed peer is pinged. Traffic with a period of 1 s stays below it.
	maxAge = 1200 * time.Millisecond
	// A failed path is pinged after 1/pingIntervalDivisor of its latency, and at least every maxPingInterval.
	pingIntervalDivisor = 8
	maxPingInterval     = time.Second
	// maxPingedCount bounds the peers that are pinged in one tick, so that pings do not add to congestion.
	maxPingedCount = 4
	// unreachableLatency is the latency from which the node reports a peer or the sequencer as unreachable.
	unreachableLatency = 1500 * time.Millisecond
	// relayCandidateCount is the number of further relays that each ping tries while none is fast.
	relayCandidateCount = 2
)

// link is the prober's state for one peer.
type link struct {
	*eventloop.Peer
	node domain.NodeID
	// isRequired marks the coordinators and the Raft peers. No request fails while the link to one of them is cut, but
	// the next stop of a node may leave no connected majority, so the status must name the link beforehand.
	isRequired bool
	pingAge    time.Duration
	// wasRelayFaster is the comparison of the previous tick.
	wasRelayFaster bool
	penalty        backoff.Penalty
}

// Prober measures the links to all nodes that have a replica or are members of the sequencer.
type Prober struct {
	loop *eventloop.Loop
	view *cluster.View
	// links is sorted by node, and is derived from state.
	links []*link
	state *cluster.State
	// pingIndex is where the search for due pings continues, and sampleIndex the link that PingNextPeer selected last.
	pingIndex, sampleIndex int
	// Until surveyEnd, all links count as required.
	surveyEnd time.Duration
}

// StartProber probes for as long as loop runs. Every node has one.
func StartProber(loop *eventloop.Loop, view *cluster.View) *Prober {
	p := &Prober{loop: loop, view: view}
	loop.RunEvery(tickInterval, p.runTick)
	return p
}

// ListUnreachablePeers returns, in order, the peers whose direct path has unreachableLatency.
func (p *Prober) ListUnreachablePeers() (peers []domain.NodeID) {
	for _, l := range p.links {
		if l.Direct.GetLatency() >= unreachableLatency {
			peers = append(peers, l.node)
		}
	}
	return peers
}

// PingNextPeer pings one of the peers without recent traffic, in turn. An idle node thus notices that it is cut off
// from the shards, at a cost that is independent of their number.
func (p *Prober) PingNextPeer() {
	for range p.links {
		p.sampleIndex = (p.sampleIndex + 1) % len(p.links)
		if l := p.links[p.sampleIndex]; !l.isRequired && l.Direct.Age >= maxAge/2 {
			p.pingPeer(l)
			return
		}
	}
}

// startSurvey keeps all links measured for a few seconds.
func (p *Prober) startSurvey() { p.surveyEnd = p.loop.GetTime() + 2*maxAge }

func (p *Prober) runTick() {
	p.loop.AdvancePeers(tickInterval)
	p.updateLinks()
	for _, l := range p.links {
		if l.pingAge += tickInterval; l.Direct.IsSilent() || l.Direct.RoundTrip >= slow.maxHealthyLatency {
			p.startSurvey()
		}
		p.selectPath(l)
	}
	isSurveying, pingedCount := p.loop.GetTime() < p.surveyEnd, 0
	for count := 0; count < len(p.links) && pingedCount < maxPingedCount; count++ {
		p.pingIndex = (p.pingIndex + 1) % len(p.links)
		if l := p.links[p.pingIndex]; l.isPingDue(&l.Direct, l.isRequired || isSurveying) || (l.IsRelayed && l.isPingDue(&l.Relayed, true)) {
			p.pingPeer(l)
			pingedCount++
		}
	}
}

func (l *link) isPingDue(path *eventloop.Path, isRequired bool) bool {
	isUncertain := path.IsRising() || path.Silence > tickInterval+path.RoundTrip || (path.Age >= maxAge && (isRequired || path.Silence > 0))
	return isUncertain && l.pingAge >= min(path.GetLatency()/pingIntervalDivisor, maxPingInterval)
}

func (p *Prober) updateLinks() {
	if p.state == p.view.GetState() {
		return
	}
	p.state = p.view.GetState()
	required := slices.Concat(listSequencerNodes(p.state), listNodes(p.state, func(shard cluster.Shard) bool {
		return shard.ID == domain.CatalogShard || shard.HasReplicaOn(p.loop.ID)
	}))
	nodes := slices.Concat(required, listNodes(p.state, func(cluster.Shard) bool { return true }))
	slices.Sort(nodes)
	previous := map[domain.NodeID]*link{}
	for _, l := range p.links {
		previous[l.node] = l
	}
	p.links = nil
	for _, node := range slices.Compact(nodes) {
		if node != p.loop.ID {
			l := cmp.Or(previous[node], &link{Peer: p.loop.GetPeer(node), node: node})
			l.IsProbed, l.isRequired, p.links = true, slices.Contains(required, node), append(p.links, l)
			delete(previous, node)
		}
	}
	for _, removed := range previous {
		*removed.Peer = eventloop.Peer{}
	}
}

// pingPeer pings the direct path and, while that is slow or relayed, the paths through the peer's Raft peers.
func (p *Prober) pingPeer(l *link) {
	l.pingAge = 0
	sendTime, margin := p.loop.GetTime(), p.loop.Tuning.Health.RelayMargin
	isLarge := l.Direct.NeedsLargePing
	l.Direct.ExpectReply()
	p.loop.Ping(l.node, l.node, isLarge, func() {
		l.Direct.NeedsLargePing = l.Direct.NeedsLargePing && !isLarge
		l.Direct.RecordPing(sendTime, p.loop.GetTime())
	})
	if !l.IsRelayed && l.Direct.GetLatency() < margin {
		return
	}
	l.Relayed.ExpectReply()
	for _, relay := range p.selectRelays(l) {
		p.loop.Ping(l.node, relay, false, func() {
			roundTrip := p.loop.GetTime() - sendTime
			if relay == l.Relay {
				l.Relayed.RecordPing(sendTime, p.loop.GetTime())
			} else if !l.hasRelay() || l.Relayed.GetLatency() > roundTrip+margin {
				l.Relay, l.Relayed = relay, eventloop.Path{RoundTrip: roundTrip}
			}
		})
	}
}

func (l *link) hasRelay() bool {
	return l.Relay != 0 && !l.Relayed.IsSilent() && l.Relayed.Age < 2*maxAge
}

// selectRelays returns the current relay and, unless that is fast, some others that this node reaches.
func (p *Prober) selectRelays(l *link) (relays []domain.NodeID) {
	if !l.hasRelay() || l.Relayed.GetLatency() >= p.loop.Tuning.Health.RelayMargin {
		relays = slices.DeleteFunc(ListPeers(p.state, l.node), func(node domain.NodeID) bool {
			path := &p.loop.GetPeer(node).Direct
			return node == p.loop.ID || node == l.Relay || path.IsSilent() || 2*path.RoundTrip > l.Direct.GetLatency()
		})
		relays = drawNodes(p.loop, relays, relayCandidateCount)
	}
	if l.Relay != 0 {
		relays = append(relays, l.Relay)
	}
	return relays
}

// selectPath takes the relay while the link is penalized. A peer that resumes answers both paths at
// about the same time, so only a difference in two successive ticks is a failure of the link.
func (p *Prober) selectPath(l *link) {
	if l.Relay == 0 {
		return
	}
	thresholds, direct, relayed := p.loop.Tuning.Health, l.Direct.GetLatency(), l.Relayed.GetLatency()
	isRelayFaster := l.hasRelay() && direct > 2*relayed+thresholds.RelayMargin
	l.penalty = l.penalty.Update(p.loop.GetTime(), isRelayFaster && l.wasRelayFaster, backoff.NewLimits(time.Second, thresholds.MaxPenaltyDelay))
	l.wasRelayFaster = isRelayFaster
	if isRelayed := l.penalty.IsActive && relayed <= direct+thresholds.RelayMargin; isRelayed != l.IsRelayed {
		p.loop.Logger.Warn("route to peer changed", "peer", l.node, "is_relayed", isRelayed, "relay", l.Relay)
		p.loop.SetRelayed(l.node, isRelayed)
	}
}
