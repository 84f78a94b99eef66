package node

import (
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/clusterstatus"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/pointread"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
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
	Bulk       shardclient.BulkStatistics
	Controller *clusterstatus.Statistics
	// LargeValueBytes is that of the shard client.
	LargeValueBytes int64
	// HistoryAge is valid with Controller.
	HistoryAge time.Duration
}

// GetStatistics takes a snapshot, in time proportional to the node's replicas and watches.
func (n *Node) GetStatistics() Statistics {
	statistics := Statistics{IsReady: n.CheckReadiness() == nil, State: n.View.GetState(), Sequencer: n.Sequencer.GetStatistics()}
	if n.Shards != nil {
		statistics.LargeValueBytes, statistics.Bulk = n.Shards.GetLargeValueBytes(), n.Shards.GetBulkStatistics()
	}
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

// MemoryCharge is the memory that one kind of work in progress holds. Each kind has a limit, at which the node delays or refuses
// that work, and is zero on an idle node. Caches are not charges.
type MemoryCharge struct {
	Kind      string
	ByteCount int64
}

// ListMemoryCharges returns the charges of the components that the node runs.
func (s *Statistics) ListMemoryCharges() []MemoryCharge {
	charges := []MemoryCharge{{"large_values", s.LargeValueBytes}}
	if s.Host != nil {
		charges = append(charges, MemoryCharge{"leader_backlog", s.Shards.BacklogBytes},
			MemoryCharge{"unwritten_entries", s.Host.UnwrittenBytes}, MemoryCharge{"applied_batches", s.Host.ApplyBytes})
	}
	if g := s.Gateway; g != nil {
		charges = append(charges, MemoryCharge{"lists", g.ListBytes},
			MemoryCharge{"watch_events", g.Watch.BufferedBytes + g.Watch.UnmergedBytes}, MemoryCharge{"watch_responses", g.Watch.UnreadBytes})
	}
	return charges
}
