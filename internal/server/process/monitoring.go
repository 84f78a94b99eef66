package process

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rovana-cloud/kshard/internal/net/handshake"
	"github.com/rovana-cloud/kshard/internal/server/monitoring"
	"github.com/rovana-cloud/kshard/internal/server/pki"
)

const (
	healthCheckTimeout = 2 * time.Second
	headerTimeout      = 10 * time.Second
	maxHeaderBytes     = 16 << 10
)

// serveMonitoring serves health checks, metrics and profiles until listener is closed.
func (p *process) serveMonitoring(listener net.Listener, maxConnections int, loaded credentials) {
	mux := http.NewServeMux()
	mux.Handle("GET /livez", p.newHealthHandler(func() error { return nil }))
	mux.Handle("GET /startupz", p.newHealthHandler(p.node.CheckMembership))
	mux.Handle("GET /readyz", p.newHealthHandler(func() error {
		if p.stopContext.Err() != nil {
			return errors.New("the node is stopping")
		}
		return p.node.CheckReadiness()
	}))
	// A kubelet's probe presents no client certificate, so only the other paths require one.
	protected := http.NewServeMux()
	mux.Handle("/", requireCertificate(protected))
	protected.Handle("GET /metrics", promhttp.HandlerFor(p.createRegistry(loaded), promhttp.HandlerOpts{}))
	if p.options.IsProfilingEnabled {
		protected.HandleFunc("/debug/pprof/", pprof.Index)
		protected.HandleFunc("/debug/pprof/profile", pprof.Profile)
		protected.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		protected.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	// A client needs no certificate, so a connection serves one request and counts as a handshake until it closes.
	listener = handshake.NewLimiter(maxConnections).LimitListener(listener)
	if loaded.client != nil {
		listener = tls.NewListener(listener, loaded.client.NewMonitoringConfig())
	}
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: headerTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(p.logger.Handler(), slog.LevelDebug),
	}
	server.SetKeepAlivesEnabled(false)
	if err := server.Serve(listener); !errors.Is(err, net.ErrClosed) {
		p.logger.Error("metrics listener failed", "error", err)
	}
}

// requireCertificate refuses a TLS client without a verified certificate.
func requireCertificate(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS != nil && len(request.TLS.VerifiedChains) == 0 {
			http.Error(writer, "this path requires a client certificate, such as metrics.crt", http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	}
}

// newHealthHandler runs check on the loop, so a stalled loop fails every health check.
func (p *process) newHealthHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), healthCheckTimeout)
		defer cancel()
		result := make(chan error, 1)
		p.driver.Post(func() { result <- check() })
		var err error
		select {
		case err = <-result:
		case <-ctx.Done():
			err = fmt.Errorf("the event loop did not answer within %v", healthCheckTimeout)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

func (p *process) createRegistry(loaded credentials) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(&monitoring.Collector{Post: p.driver.Post, Node: p.node, Frontend: p.frontend, Calls: p.calls})
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, getValue))
	}
	addGauge("kshard_build_info", "Always 1.", prometheus.Labels{"version": p.options.Version}, func() float64 { return 1 })
	addGauge("kshard_memory_limit_bytes", "The node's memory budget.", nil, func() float64 { return float64(p.memoryLimit) })
	for use, files := range map[string]*pki.Credentials{"client": loaded.client, "peer": loaded.peer} {
		if files != nil {
			addGauge("kshard_certificate_expiry_timestamp_seconds", "Unix time at which the node's certificate expires.",
				prometheus.Labels{"use": use}, func() float64 { return float64(files.GetCertificate().NotAfter.Unix()) })
		}
	}
	addCounter := func(name, help string, counter *atomic.Uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(counter.Load()) }))
	}
	addCounter("kshard_dropped_log_lines_total", "Log lines that standard error did not accept.", &p.options.LogOutput.droppedLineCount)
	statistics := &p.driver.Statistics
	addCounter("kshard_loop_batches_total", "Batches of events that the event loop has run.", &statistics.BatchCount)
	addCounter("kshard_peer_sent_messages_total", "Messages sent to nodes, this one included.", &statistics.SentMessageCount)
	addCounter("kshard_peer_sent_bytes_total", "Bytes of those messages.", &statistics.SentByteCount)
	addCounter("kshard_peer_writes_total", "Batches of messages handed to peer connections.", &statistics.WriteCount)
	addCounter("kshard_peer_dropped_messages_total", "Messages dropped for a full send queue or their size.", &statistics.DroppedMessageCount)
	addCounter("kshard_peer_disconnects_total", "Peer connections that were lost or refused.", &statistics.DisconnectCount)
	return registry
}
