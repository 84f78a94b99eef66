package eventloop

import (
	"cmp"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

const (
	// PeerTickInterval is the period of Loop.AdvancePeers.
	PeerTickInterval = 100 * time.Millisecond
	// silenceMargin is how much longer than two round trips a path may leave all requests unanswered.
	silenceMargin = 300 * time.Millisecond
	// A reply confirms a round trip unless it exceeds that by half plus roundTripMargin.
	roundTripMargin = 10 * time.Millisecond
	// Within roundTripMargin, a ping raises it by only 1/jitterDivisor of the excess, so it stays near the minimum of any jitter.
	jitterDivisor = 8
	// A round trip rises only after all pings of riseDuration have exceeded it, so a transient queue does not raise it.
	riseDuration = 400 * time.Millisecond
)

// Path is the measured state of one route to a peer. Only replies count, because only they show that both
// directions work.
//
// Its durations advance by Loop.AdvancePeers, not by the clock, so a node that is itself paused or overloaded
// does not suspect its peers.
type Path struct {
	RoundTrip time.Duration
	// Silence is how long all requests have been unanswered.
	Silence time.Duration
	// Age is that of the newest request whose reply has confirmed RoundTrip.
	Age time.Duration
	// NeedsLargePing follows ConnectionLost, and makes the path ignore all replies but that to a padded ping.
	// A path that loses only large packets would otherwise recover with each new connection.
	NeedsLargePing bool

	isAwaited, isDisconnected bool
	// raisedRoundTrip is zero, or the lowest result of the pings that have exceeded RoundTrip since riseTime.
	raisedRoundTrip, riseTime time.Duration
}

func (p *Path) advanceTime(interval time.Duration) {
	if p.Age += interval; p.isAwaited {
		p.Silence += interval
	}
}

// ExpectReply starts Silence. Every call does so.
func (p *Path) ExpectReply() { p.isAwaited = true }

// RecordReply accounts for a request that took duration. That includes the peer's work, so it never raises RoundTrip.
func (p *Path) RecordReply(duration time.Duration) {
	if p.NeedsLargePing || duration < 0 {
		return
	}
	if p.Silence, p.isAwaited, p.isDisconnected = 0, false, false; p.isConfirmedBy(duration) {
		p.RoundTrip, p.Age, p.raisedRoundTrip = min(p.RoundTrip, duration), min(p.Age, duration), 0
	}
}

// RecordPing accounts for a ping that was sent at sendTime and answered at now.
func (p *Path) RecordPing(sendTime, now time.Duration) {
	duration := now - sendTime
	if duration > p.Age+silenceMargin && !p.isConfirmedBy(duration) { // A later request has confirmed RoundTrip.
		p.RecordReply(duration)
		return
	}
	if !p.IsRising() || duration >= p.raisedRoundTrip+riseDuration { // The lower result is then too old.
		p.raisedRoundTrip, p.riseTime = duration, sendTime
	}
	if p.raisedRoundTrip = min(p.raisedRoundTrip, duration); p.isConfirmedBy(duration) || now-p.riseTime >= riseDuration {
		p.RoundTrip = max(p.raisedRoundTrip-roundTripMargin, p.RoundTrip+(p.raisedRoundTrip-p.RoundTrip)/jitterDivisor)
	}
	p.RecordReply(p.raisedRoundTrip)
}

func (p *Path) isConfirmedBy(duration time.Duration) bool {
	return duration <= p.RoundTrip*3/2+roundTripMargin
}

// IsRising reports whether further pings must decide if RoundTrip rises.
func (p *Path) IsRising() bool { return p.raisedRoundTrip != 0 }

// GetLatency returns a lower bound of the duration of a request.
func (p *Path) GetLatency() time.Duration {
	// A ping follows an unanswered request after a round trip and up to two ticks, and Silence is rounded up.
	if p.Silence <= 2*p.RoundTrip+min(p.RoundTrip, 2*PeerTickInterval)+PeerTickInterval {
		return p.RoundTrip
	}
	return p.Silence
}

// IsSilent reports whether the connection has failed, or RoundTrip does not explain Silence.
func (p *Path) IsSilent() bool { return p.isDisconnected || p.IsOverdue(silenceMargin) }

// IsOverdue reports whether Silence exceeds two round trips by more than margin.
func (p *Path) IsOverdue(margin time.Duration) bool { return p.Silence > margin+2*p.RoundTrip }

// Peer is one row of the node's table of peers. Calls feed it, and package health probes it and selects relays.
type Peer struct {
	Direct Path
	// Relayed is the path through Relay, unless that is zero.
	Relayed Path
	Relay   domain.NodeID
	// IsRelayed reports that calls take Relayed. SetRelayed changes it.
	IsRelayed bool
	// IsProbed marks a peer that is pinged after a failure.
	IsProbed bool
	// ColdUntil is when the peer's last report expires that it is loading its cache or catching up with its logs.
	ColdUntil time.Duration
	// WasLoading is true if that report was of the first kind.
	WasLoading bool
}

// IsLoadingCache reports whether node has recently stated that it is loading its cache. node may be zero.
func (l *Loop) IsLoadingCache(node domain.NodeID) bool {
	peer := l.peers[node]
	return peer != nil && peer.WasLoading && l.GetTime() < peer.ColdUntil
}

// GetPath returns the path that calls to the peer currently take.
func (p *Peer) GetPath() *Path {
	if p.IsRelayed {
		return &p.Relayed
	}
	return &p.Direct
}

// GetPeer returns the row of node, which stays valid for the life of the loop.
func (l *Loop) GetPeer(node domain.NodeID) *Peer {
	peer := l.peers[node]
	if peer == nil {
		peer = l.InspectPeer(node)
		l.peers[node] = peer
		delete(l.unusedPeers, node)
	}
	return peer
}

// InspectPeer is GetPeer, but a new row joins the table only with the first GetPeer. The prober measures each row, and tries relays
// for it. If a relay or a disconnect added a row too, a few failed dials would make every node dial all others.
func (l *Loop) InspectPeer(node domain.NodeID) *Peer {
	peer := cmp.Or(l.peers[node], l.unusedPeers[node])
	if peer == nil {
		peer = &Peer{Direct: Path{Age: time.Hour}}
		l.unusedPeers[node] = peer
	}
	return peer
}

// HasPeer reports whether the table has a row for node. It gets one with the first call to the node, and keeps it.
func (l *Loop) HasPeer(node domain.NodeID) bool { return l.peers[node] != nil }

// GetPeerCount returns the number of rows.
func (l *Loop) GetPeerCount() int { return len(l.peers) }

// AdvancePeers accounts for one interval in which the node has run.
func (l *Loop) AdvancePeers(interval time.Duration) {
	for _, peer := range l.peers {
		peer.Direct.advanceTime(interval)
		peer.Relayed.advanceTime(interval)
	}
	*l.GetPeer(l.ID) = Peer{}
}

// GetPath returns the path that calls to node currently take.
func (l *Loop) GetPath(node domain.NodeID) *Path { return l.GetPeer(node).GetPath() }

// SetRelayed selects the path to node. Calls on an abandoned direct path end at once, so that their retries take the relay.
func (l *Loop) SetRelayed(node domain.NodeID, isRelayed bool) {
	if l.GetPeer(node).IsRelayed = isRelayed; isRelayed {
		l.AbandonCalls(node)
	}
}

// AbandonCalls ends the calls to node with ErrTimeout.
func (l *Loop) AbandonCalls(node domain.NodeID) {
	peer := l.GetPeer(node)
	l.failCalls(ErrTimeout, l.calls.listCalls(func(pending *call) bool { return pending.path == &peer.Direct || pending.path == &peer.Relayed }))
}
