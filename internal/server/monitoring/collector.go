// Package monitoring exports a node's statistics as Prometheus metrics. docs/monitoring.md lists them.
//
// Components count in plain fields on the event loop. A scrape copies those in one callback of the
// loop, and formats them on its own goroutine.
package monitoring

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rovana-cloud/kshard/internal/gateway/frontend"
	"github.com/rovana-cloud/kshard/internal/server/node"
)

// snapshotTimeout is below Prometheus's default scrape timeout.
const snapshotTimeout = 2 * time.Second

// Collector is a prometheus.Collector. It is safe for concurrent use.
type Collector struct {
	// Post runs a callback on the node's loop.
	Post func(func())
	Node *node.Node
	// Frontend and Calls are nil without the gateway role.
	Frontend *frontend.Frontend
	Calls    *CallRecorder
}

type snapshot struct {
	node.Statistics
	loopDelay time.Duration
	frontend  frontend.Statistics
	calls     []callSeries
}

// Describe sends nothing, because the set of metrics depends on roles and leadership.
func (c *Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *Collector) Collect(output chan<- prometheus.Metric) {
	w, startTime := newWriter(output), time.Now()
	result := make(chan *snapshot, 1)
	c.Post(func() {
		taken := &snapshot{loopDelay: time.Since(startTime), Statistics: c.Node.GetStatistics()}
		if c.Frontend != nil {
			taken.frontend, taken.calls = c.Frontend.GetStatistics(), c.Calls.copySeries()
		}
		result <- taken
	})
	var taken *snapshot
	select {
	case taken = <-result:
	case <-time.After(snapshotTimeout):
	}
	w.writeGauge("ready", "Whether the event loop answers and the node performs its roles.", convertBool(taken != nil && taken.IsReady))
	if taken == nil {
		return
	}
	w.writeGauge("loop_delay_seconds", "Time that this scrape waited for the event loop.", taken.loopDelay.Seconds())
	w.writeGauge("catalog_version", "Newest version of the catalog that the node knows.", float64(taken.State.Version))
	for _, charge := range taken.ListMemoryCharges() {
		w.addLabel("kind", charge.Kind).writeGauge("charged_memory_bytes", "Memory that one kind of work in progress holds.", float64(charge.ByteCount))
	}
	writeSequencer(w, taken.Sequencer)
	if taken.Host != nil {
		writeHost(w, taken.Host)
		writeShards(w, taken.Shards)
	}
	if taken.Gateway != nil {
		writeCalls(w, taken.calls)
		writePointReads(w, taken.PointReads)
		writeAdmission(w, taken.Gateway, taken.frontend)
		writeListWaits(w, taken.Gateway, &taken.Bulk)
		writeWatches(w, taken.Gateway.Watch, taken.WatchLag)
	}
	if taken.Controller != nil {
		writeCluster(w, taken.Controller)
		writeMoves(w, taken.Controller, taken.State)
		writeBackups(w, &taken.Controller.Status)
		writeHistory(w, taken.State, taken.HistoryAge)
	}
}
