package health

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// LatencyStep is the resolution at which RankNode compares the latencies of paths.
const LatencyStep = 750 * time.Millisecond

// Rank is a set of reasons to avoid a replica. Point reads, scans and feeds each select a replica with the lowest Rank.
// RankNode supplies the reasons that all of them share, and each adds those of its own requests.
type Rank uint64

// The reasons, by rising weight. Each outweighs all earlier ones together.
const (
	// RankFollower marks a replica that learns of a write later. A write after a read also needs the value in the leader's cache.
	RankFollower Rank = 1 << iota
	// RankOtherZone costs packets: a zone has few of the nodes, so a batch within it needs few.
	RankOtherZone
	// RankCold marks a node that has yet to fill its cache, or to catch up with its logs.
	RankCold
	// RankSlow marks a node that is relayed, that the controller has found slow, or whose replies are late.
	RankSlow
	// RankSilent marks a node that answers over no path. It implies RankSlow.
	RankSilent
	// rankLatencyStep is added for each LatencyStep of the path.
	rankLatencyStep
	// RankRefusal marks a replica that has recently refused the same kind of request.
	RankRefusal Rank = 1 << 63
)

// RankNode returns the reasons to avoid node that follow from the table of peers and from the catalog.
func RankNode(loop *eventloop.Loop, state *cluster.State, node domain.NodeID) Rank {
	peer := loop.GetPeer(node)
	rank := rankLatencyStep * Rank(peer.GetPath().GetLatency()/LatencyStep)
	if peer.ColdUntil != 0 && loop.GetTime() < peer.ColdUntil {
		rank |= RankCold
	}
	switch {
	case peer.GetPath().IsSilent():
		return rank | RankSilent | RankSlow
	case peer.IsRelayed || state.IsSlowNode(node):
		return rank | RankSlow
	}
	return rank
}
