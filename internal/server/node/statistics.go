package node

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/clusterstatus"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/pointread"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/replica"
	"github.com/rovana-cloud/kshard/internal/sequencer"
)

// Statistics are a snapshot of a node, which any goroutine may read. A pointer is nil if the node
// does not run that component.
type Statistics struct {
	IsReady    bool
	State      *cluster.State
	Sequencer  sequencer.Statistics
	Host       *rafthost.Statistics
	Shards     *replica.Statistics
	Gateway    *gateway.Statistics
	PointReads *pointread.Statistics
	WatchLag   watch.Lag
	Controller *clusterstatus.Statistics
	// HistoryAge is valid with Controller.
	HistoryAge time.Duration
}

// GetStatistics takes a snapshot, in time proportional to the node's replicas and watches.
func (n *Node) GetStatistics() Statistics {
	statistics := Statistics{IsReady: n.CheckReadiness() == nil, State: n.View.GetState(), Sequencer: n.Sequencer.GetStatistics()}
	if n.Host != nil {
		statistics.Host, statistics.Shards = new(n.Host.GetStatistics()), new(n.service.GetStatistics())
	}
	if n.Gateway != nil {
		statistics.Gateway, statistics.WatchLag = new(n.Gateway.GetStatistics()), n.Gateway.MeasureWatchLag()
		statistics.PointReads = new(n.reader.GetStatistics())
	}
	if n.controller != nil {
		statistics.Controller, statistics.HistoryAge = n.controller.GetStatistics(), n.Catalog.GetHistoryAge()
	}
	return statistics
}
