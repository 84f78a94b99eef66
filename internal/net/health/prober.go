// Package health keeps the node's table of peers current, and derives the node's own health from it.
//
// The table is eventloop.Peer, which all calls feed and from which they take their timeouts and routes.
//
//	Prober      pings the peers of which real traffic says too little, and selects a relay while a link is cut
//	Monitor     tells whether the node reaches the sequencer and the shards
//	Withdrawal  compares that with other gateways, and decides whether this one keeps its clients
//	Meter       measures the node's CPU, disk and network for its report
//	Detector    compares those reports, for the controller's decision of where each leader belongs
//	RankNode    orders the replicas of a shard, for point reads, scans and feeds
//
// The table advances in ticks of 100 ms. Point reads and allocations hedge within milliseconds, and their replies
// include a replica's or a member's queue, so packages pointread and sequencer also time their own requests.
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
	tickInterval = eventloop.PeerTickInterval
	// maxAge is the eventloop.Path.Age at which a needed peer is pinged. Traffic with a period of 1 s stays below it.
	maxAge = 1200 * time.Millisecond
	// A failed path is pinged after 1/pingIntervalDivisor of its latency, and at least every maxPingInterval.
	pingIntervalDivisor = 8
	maxPingInterval     = time.Second
	// maxPingedCount bounds the peers that are pinged in one tick, so that pings do not add to congestion.
	// While pings return promptly, the first one after a late call is exempt. Slow calls would otherwise make live peers silent.
	maxPingedCount = 4
	// A node with a disk pings at least 1/pingedLinkDivisor of its links in a tick. A coordinator loses the connections of all nodes
	// when they join, and would otherwise report them as unreachable for half a minute. Gateways are too many for that rate.
	pingedLinkDivisor = 30
	// Prober.coordinatorDelay is this multiple of cluster.GetMinRetryInterval, in whole seconds: zero below 250 nodes.
	coordinatorDelayFactor, maxCoordinatorDelay = 4, 4 * time.Second
	// unreachableLatency is the latency from which the node reports a peer or the sequencer as unreachable.
	unreachableLatency = 1500 * time.Millisecond
	// relayCandidateCount is the number of further relays that each ping tries while none is fast.
	relayCandidateCount = 2
	// minRelayDuration is how long a link stays relayed after the end of its first failure.
	minRelayDuration = 5 * time.Second
)

// link is the prober's state for one peer.
type link struct {
	*eventloop.Peer
	node domain.NodeID
	// maxAge is zero except for coordinators and Raft peers. No request fails while the link to one of them is cut, but
	// the next stop of a node may leave no connected majority, so the status must name the link beforehand.
	maxAge time.Duration
	// minPingAge is zero except from a storage node to a coordinator, which gets the pings of all nodes when it is slow.
	pingAge, minPingAge time.Duration
	// hasOpenPing is true from a ping of the direct path until that path's next reply.
	hasOpenPing bool
	// isSurveyed is true while a ping of the survey is unanswered, and not yet slow.
	isSurveyed bool
	// roundTrip is that of the selected path at the previous tick.
	roundTrip time.Duration
	// wasRelayFaster is the comparison of the previous tick.
	wasRelayFaster bool
	penalty        backoff.Penalty
	// After a relay has become the slower path, the link takes none until directEnd, unless the peer is unreachable.
	directEnd time.Duration
}

// Prober measures the links to the nodes that have a replica or are members of the sequencer.
type Prober struct {
	loop *eventloop.Loop
	view *cluster.View
	// needsShards is false for a node that is only a storage node. It makes no survey, and has links only to the coordinators,
	// its Raft peers and the nodes that it has called, as for a move. Its cost thus does not grow with the cluster.
	needsShards bool
	// links is sorted by node, and is derived from state and from a table with peerCount rows.
	links     []*link
	state     *cluster.State
	peerCount int
	// wasLastPingPrompt shows that the node's own link is not congested.
	wasLastPingPrompt bool
	// pingedCount bounds the due links that are pinged in one tick.
	pingedCount int
	// isCoordinator is true while state lists the node as one. That may outlast its role.
	isCoordinator bool
	// coordinatorDelay lengthens the interval of the checks and pings that the coordinators get from a healthy storage node.
	coordinatorDelay time.Duration
	// sampleIndex is the link that pingNextPeer selected last.
	sampleIndex int
	// Until surveyEnd, all links are kept below maxAge.
	surveyEnd time.Duration
}

// StartProber probes for as long as loop runs. Every node has one.
func StartProber(loop *eventloop.Loop, view *cluster.View) *Prober {
	p := &Prober{loop: loop, view: view, needsShards: true}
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

// pingNextPeer pings one of the peers without recent traffic, in turn. An idle node thus notices that it is cut off
// from the shards, at a cost that is independent of their number.
func (p *Prober) pingNextPeer() {
	for range p.links {
		p.sampleIndex = (p.sampleIndex + 1) % len(p.links)
		if l := p.links[p.sampleIndex]; l.maxAge == 0 && l.Direct.Age >= maxAge/2 {
			p.pingPeer(l)
			return
		}
	}
}

// startSurvey keeps all links measured for a few seconds.
func (p *Prober) startSurvey() { p.surveyEnd = p.loop.GetTime() + 2*maxAge }

// hasNewlyLateLink reports whether a link has become late in the last tick, as at the start of a stall.
func (p *Prober) hasNewlyLateLink() bool {
	return slices.ContainsFunc(p.links, func(l *link) bool { return isLate(&l.Direct) && l.Direct.Silence <= 2*tickInterval+l.Direct.RoundTrip })
}

func isLate(path *eventloop.Path) bool { return path.Silence > tickInterval+path.RoundTrip }

func (p *Prober) runTick() {
	p.loop.AdvancePeers(tickInterval)
	p.updateLinks()
	for _, l := range p.links {
		l.hasOpenPing = l.hasOpenPing && l.Direct.Silence > tickInterval
		// An idle link that has become slower looks silent at its first ping, which must not prolong the survey that sent it.
		l.isSurveyed = l.isSurveyed && l.Direct.Silence > 0 && l.Direct.Silence < slow.maxHealthyLatency
		if l.pingAge += tickInterval; (l.Direct.IsSilent() && !l.isSurveyed) || l.Direct.RoundTrip >= slow.maxHealthyLatency {
			p.startSurvey()
		}
		p.selectPath(l)
		previous := l.roundTrip
		if l.roundTrip = p.loop.GetPath(l.node).RoundTrip; p.loop.Tuning.Health.IsFarSlower(previous, l.roundTrip) {
			p.loop.AbandonCalls(l.node)
		}
	}
	due := p.listDueLinks(func(l *link) bool { return l.isPingDue(&l.Direct) || (l.IsRelayed && l.isPingDue(&l.Relayed)) }, p.pingedCount)
	if p.loop.GetTime() < p.surveyEnd && p.probesAllNodes() {
		for _, l := range p.listDueLinks(func(l *link) bool { return l.maxAge == 0 && l.Direct.Silence == 0 && l.Direct.Age >= maxAge }, max(maxPingedCount+1-len(due), 1)) {
			l.isSurveyed, due = true, append(due, l)
		}
	}
	for _, l := range due {
		p.pingPeer(l)
	}
	for _, l := range p.links {
		if p.wasLastPingPrompt && !l.hasOpenPing && isLate(&l.Direct) && l.isPingDue(&l.Direct) {
			p.pingDirectPath(l)
		}
	}
}

// listDueLinks returns the maxCount selected links that are most urgent: the silent ones, and then those that have waited longest.
func (p *Prober) listDueLinks(isDue func(*link) bool, maxCount int) (due []*link) {
	for _, l := range p.links {
		if isDue(l) {
			due = append(due, l)
		}
	}
	slices.SortStableFunc(due, func(a, b *link) int {
		return cmp.Or(cmp.Compare(min(b.Direct.Silence, 3*tickInterval), min(a.Direct.Silence, 3*tickInterval)), cmp.Compare(b.pingAge, a.pingAge))
	})
	return due[:min(len(due), maxCount)]
}

func (l *link) isPingDue(path *eventloop.Path) bool {
	isSuspect := path.IsRising() || isLate(path) || path.RoundTrip >= slow.maxHealthyLatency
	// A penalty grows only with the failures that are noticed, so a relayed link is measured most often.
	isStale := (l.maxAge != 0 && path.Age >= l.maxAge) || (path.Silence > 0 && path.Age >= maxAge+path.RoundTrip) || (l.IsRelayed && path.Age >= maxAge/4)
	return (isSuspect || isStale) && l.pingAge >= min(max(path.GetLatency()/pingIntervalDivisor, l.minPingAge), maxPingInterval)
}

func (p *Prober) probesAllNodes() bool { return p.needsShards || p.isCoordinator }

func (p *Prober) updateLinks() {
	if p.state == p.view.GetState() && p.peerCount == p.loop.GetPeerCount() {
		return
	}
	p.state = p.view.GetState()
	raftPeers := ListPeers(p.state, p.loop.ID)
	coordinators := slices.Concat(listSequencerNodes(p.state), listNodes(p.state, func(shard cluster.Shard) bool { return shard.ID == domain.CatalogShard }))
	p.isCoordinator = slices.Contains(coordinators, p.loop.ID)
	if p.coordinatorDelay = 0; !p.probesAllNodes() {
		p.coordinatorDelay = min(coordinatorDelayFactor*cluster.GetMinRetryInterval(len(p.state.Nodes)), maxCoordinatorDelay).Truncate(checkInterval)
	}
	nodes := slices.Concat(coordinators, raftPeers)
	for _, shard := range p.state.Shards {
		for _, replica := range shard.Replicas {
			if node := replica.ID.GetNode(); p.probesAllNodes() || p.loop.HasPeer(node) {
				nodes = append(nodes, node)
			}
		}
	}
	slices.Sort(nodes)
	previous := map[domain.NodeID]*link{}
	for _, l := range p.links {
		previous[l.node] = l
	}
	p.links = nil
	for _, node := range slices.Compact(nodes) {
		if node != p.loop.ID {
			l := cmp.Or(previous[node], &link{Peer: p.loop.GetPeer(node), node: node})
			if !l.IsProbed {
				// No ping has followed the last failure, so the time since then says nothing about the peer.
				l.Direct.Silence = min(l.Direct.Silence, tickInterval)
			}
			l.IsProbed, l.maxAge, l.minPingAge, p.links = true, 0, 0, append(p.links, l)
			if slices.Contains(raftPeers, node) {
				l.maxAge = maxAge / 2
			} else if slices.Contains(coordinators, node) {
				if l.maxAge = maxAge + p.coordinatorDelay; !p.probesAllNodes() {
					l.minPingAge = cluster.GetMinRetryInterval(len(p.state.Nodes))
				}
			}
			delete(previous, node)
		}
	}
	for _, removed := range previous {
		*removed.Peer = eventloop.Peer{}
	}
	p.peerCount, p.pingedCount = p.loop.GetPeerCount(), maxPingedCount
	if self := p.state.FindNode(p.loop.ID); self != nil && !self.HasRole(cluster.RoleGateway) {
		p.pingedCount = max(maxPingedCount, len(p.links)/pingedLinkDivisor)
	}
}

func (p *Prober) pingDirectPath(l *link) {
	sendTime, isLarge := p.loop.GetTime(), l.Direct.NeedsLargePing
	l.pingAge, l.hasOpenPing = 0, true
	l.Direct.ExpectReply()
	p.loop.Ping(l.node, l.node, isLarge, func() {
		l.Direct.NeedsLargePing = l.Direct.NeedsLargePing && !isLarge
		l.Direct.RecordPing(sendTime, p.loop.GetTime())
		p.wasLastPingPrompt = p.loop.GetTime()-sendTime < tickInterval
	})
}

// pingPeer pings the direct path and, while that is slow or relayed, the paths through relays.
func (p *Prober) pingPeer(l *link) {
	p.pingDirectPath(l)
	sendTime, margin := p.loop.GetTime(), p.loop.Tuning.Health.RelayMargin
	if !l.IsRelayed && l.Direct.GetLatency() < margin {
		return
	}
	l.Relayed.ExpectReply()
	for _, relay := range p.selectRelays(l) {
		p.loop.Ping(l.node, relay, false, func() {
			roundTrip := p.loop.GetTime() - sendTime
			if !l.hasRelay() {
				l.pingAge = maxPingInterval // The direct path may have recovered too.
			}
			if relay == l.Relay {
				l.Relayed.RecordPing(sendTime, p.loop.GetTime())
			} else if !l.hasRelay() || l.Relayed.GetLatency() > roundTrip+margin {
				l.Relay, l.Relayed = relay, eventloop.Path{RoundTrip: roundTrip}
			}
		})
	}
}

func (l *link) hasRelay() bool {
	return l.Relay != 0 && !l.Relayed.IsSilent() && l.Relayed.Age < 2*maxAge+l.Relayed.RoundTrip
}

// selectRelays returns the current relay and, unless that is fast, some others that this node reaches.
func (p *Prober) selectRelays(l *link) (relays []domain.NodeID) {
	if !l.hasRelay() || l.Relayed.GetLatency() >= p.loop.Tuning.Health.RelayMargin {
		// Raft peers have the same candidates, so each finds a relay if the other does.
		relays = ListPeers(p.state, l.node)
		isRaftPeer := slices.Contains(relays, p.loop.ID)
		if isRaftPeer {
			relays = listNodes(p.state, func(shard cluster.Shard) bool { return shard.HasReplicaOn(l.node) || shard.HasReplicaOn(p.loop.ID) })
		}
		relays = p.drawRelays(l, relays)
		if p.needsCoordinatorRelay(l, isRaftPeer) {
			relays = append(relays, p.drawRelays(l, listSequencerNodes(p.state))...)
		}
	}
	if l.Relay != 0 {
		relays = append(relays, l.Relay)
	}
	return relays
}

// drawRelays returns some of candidates that may be faster than the direct path of l.
func (p *Prober) drawRelays(l *link, candidates []domain.NodeID) []domain.NodeID {
	return drawNodes(p.loop, slices.DeleteFunc(candidates, func(node domain.NodeID) bool {
		// Nothing ends the silence of a node without a row.
		path := &p.loop.InspectPeer(node).Direct
		return node == p.loop.ID || node == l.node || node == l.Relay || (path.IsSilent() && p.loop.HasPeer(node)) || 2*path.RoundTrip > l.Direct.GetLatency()
	}), relayCandidateCount)
}

// coordinatorRelayLatency lets the controller move the catalog's leadership first. It takes a relayed shard for a reachable one.
const coordinatorRelayLatency = 4 * unreachableLatency

// needsCoordinatorRelay reports whether this node is a gateway that lacks the majority of one of the peer's shards. Each
// other gateway may lack a shard too, but both a gateway and a leader have direct links to a majority of the coordinators.
// A coordinator needs the same, since it keeps the catalog's leadership if its successors are far slower. That excludes
// its Raft peers, which must have the same candidates as it has.
func (p *Prober) needsCoordinatorRelay(l *link, isRaftPeer bool) bool {
	self := p.state.FindNode(p.loop.ID)
	if self == nil {
		return false
	}
	minLatency := unreachableLatency
	if !self.HasRole(cluster.RoleGateway) {
		if !self.HasRole(cluster.RoleCoordinator) || isRaftPeer {
			return false
		}
		minLatency = coordinatorRelayLatency
	}
	return slices.ContainsFunc(p.state.Shards, func(shard cluster.Shard) bool {
		return shard.HasReplicaOn(l.node) && GetMajorityLatency(p.loop, listVoterNodes(shard), (*eventloop.Path).GetLatency) >= minLatency
	})
}

// selectPath selects the relay while the link is penalized. A peer that resumes answers both paths at
// about the same time, so only a difference in two successive ticks is a failure of the link.
func (p *Prober) selectPath(l *link) {
	if l.Relay == 0 {
		return
	}
	thresholds, direct, relayed := p.loop.Tuning.Health, l.Direct.GetLatency(), l.Relayed.GetLatency()
	isRelayFaster := l.hasRelay() && thresholds.IsFarSlower(direct, relayed)
	l.penalty = l.penalty.Update(p.loop.GetTime(), isRelayFaster && l.wasRelayFaster, backoff.NewLimits(minRelayDuration, thresholds.MaxPenaltyDelay))
	l.wasRelayFaster = isRelayFaster
	isRelayed := l.penalty.IsActive && !thresholds.IsFarSlower(relayed, direct)
	if !l.IsRelayed {
		// The queue of a saturated node follows its traffic, so the other path always looks faster.
		isRelayed = l.penalty.IsFailing && (p.loop.GetTime() >= l.directEnd || direct >= unreachableLatency)
	} else if l.penalty.IsActive && !isRelayed {
		l.directEnd = p.loop.GetTime() + minRelayDuration
	}
	if isRelayed != l.IsRelayed {
		p.loop.Logger.Warn("route to peer changed", "peer", l.node, "is_relayed", isRelayed, "relay", l.Relay)
		p.loop.SetRelayed(l.node, isRelayed)
	}
}
