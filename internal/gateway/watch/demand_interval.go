package watch

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// An event of a topic that spans several shards makes all others report their progress. Reports of
// different nodes share no packets, so a busy topic on hundreds of nodes would fill the gateway's link.
// journal/congestion.md has the measurements.
const (
	// minDemandInterval bounds the rounds that one busy shard causes on the idle shards of the same watch.
	minDemandInterval = 5 * time.Millisecond
	// While feeds of more than maxUnpacedNodeCount nodes have demands, the interval is demandSpacing
	// for each of those nodes, and no feed is continuous.
	maxUnpacedNodeCount = 16
	demandSpacing       = 500 * time.Microsecond
)

// updateDemandInterval counts the nodes whose feeds had repeated demands since the last maintenance.
func (h *Hub) updateDemandInterval() {
	nodes := map[domain.NodeID]struct{}{}
	for _, f := range h.feeds {
		if f.recentDemandCount > 1 {
			nodes[f.node] = struct{}{}
		}
	}
	if h.demandInterval = minDemandInterval; len(nodes) > maxUnpacedNodeCount {
		h.demandInterval = time.Duration(len(nodes)) * demandSpacing
	}
}
