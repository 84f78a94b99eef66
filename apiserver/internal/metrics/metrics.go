// Package metrics declares the metrics that kshard-apiserver adds to those of kube-apiserver.
package metrics

import (
	"k8s.io/component-base/metrics"
	"k8s.io/component-base/metrics/legacyregistry"
)

const namespace = "kshard_apiserver"

// The API server serves these metrics at /metrics.
var (
	Watchers       = registerGauge("watchers", "Client watches by state.", "resource", "state")
	Feeds          = registerGauge("feeds", "Store watches that client watches share.", "resource")
	WatchDecodes   = registerCounter("watch_decodes_total", "Objects decoded for watches.", "resource")
	WatchEncodes   = registerCounter("watch_encodes_total", "Encodings of shared events.", "resource")
	QueueOverflows = registerCounter("watch_overflows_total", "Times that a client watch fell behind its feed.", "resource")
	StalledWatches = registerCounter("stalled_watches_total", "Watches that were aborted because their clients did not read.", "resource")
	MemoryWaiters  = registerGauge("memory_waiters", "Watches that wait for memory to send initial or earlier events.")
	GraphNodes     = registerGauge("authorizer_nodes", "Nodes whose pods the Node authorizer holds.")
	Failovers      = registerCounter("failovers_total", "Times that the reads and watches of an unresponsive gateway were moved.", "gateway")
)

func registerGauge(name, help string, labels ...string) *metrics.GaugeVec {
	gauge := metrics.NewGaugeVec(&metrics.GaugeOpts{Namespace: namespace, Name: name, Help: help}, labels)
	legacyregistry.MustRegister(gauge)
	return gauge
}

func registerCounter(name, help string, labels ...string) *metrics.CounterVec {
	counter := metrics.NewCounterVec(&metrics.CounterOpts{Namespace: namespace, Name: name, Help: help}, labels)
	legacyregistry.MustRegister(counter)
	return counter
}
