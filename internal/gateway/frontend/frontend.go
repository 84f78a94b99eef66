// Package frontend serves the etcd v3 gRPC API and the admin call on behalf of a gateway.
//
// Work is divided so that the event loop only routes. A gRPC worker decodes and validates a
// request and compresses its value; all requests of one polling pass reach the loop in one post.
// The loop queues results in their stored form and starts the workers after each batch. They
// decompress, encode and write. docs/etcd-api.md describes the API.
package frontend

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
	"github.com/rovana-cloud/kshard/internal/gateway/grpcserver"
	"github.com/rovana-cloud/kshard/internal/gateway/rangedelete"
)

// MaxKeyBytes is the size limit of a stored key. A request that stores nothing may name a longer one.
const MaxKeyBytes = keyspace.MaxKeyBytes

// The values of Options.MaxRequestBytes.
const (
	// MinRequestLimit admits every admin request.
	MinRequestLimit = 64 << 10
	// DefaultRequestLimit is etcd's.
	DefaultRequestLimit = 3 << 19
	// MaxRequestLimit is the most that kube-apiserver's etcd client sends. The gateway's memory accounting
	// for lists assumes that no object is larger.
	MaxRequestLimit = 2 << 20
)

// memoryShare is the part of the remaining Options.Memory that the unanswered calls may hold, and likewise
// the requests of watch streams.
const memoryShare = 0.5

// Driver is the part of transport.Driver that a Frontend uses.
type Driver interface {
	Post(callback func())
	PostDeferrable(callback func())
	RunAfterBatch(work func())
}

// Dependencies are the other components of the node.
type Dependencies struct {
	Loop    *eventloop.Loop
	Driver  Driver
	View    *cluster.View
	Gateway *gateway.Gateway
	Deleter *rangedelete.Deleter
	// CallAdmin passes an admin request (package admin) to the controller and returns the
	// response. It must time out. An error reaches the client as Unavailable.
	CallAdmin func(task *eventloop.Task, request []byte) ([]byte, error)
	// EraseCompactedValues is that of erasure.Driver.
	EraseCompactedValues func(task *eventloop.Task) error
	// CallData executes a request of a backup, a restore or an import (package ingest).
	CallData func(task *eventloop.Task, request []byte, isReader bool, logOperation func(name string)) ([]byte, error)
	// ReserveLeases is that of catalog.Client.
	ReserveLeases func(task *eventloop.Task, seconds, count int64) (int64, error)
}

// Options configure a Frontend. A zero limit selects its default.
type Options struct {
	// KeyPrefix is the cluster's. It identifies health checks before the catalog is known.
	KeyPrefix string
	// TLSConfig enables TLS on the listener, which must itself be a plain one.
	TLSConfig *tls.Config
	// IsAdmin reports whether a verified client certificate may make admin calls. It must be safe
	// for concurrent use. With TLS and no IsAdmin, nobody may; without TLS, everybody may.
	IsAdmin func(*x509.Certificate) bool
	// IsReader, if set, selects the certificates that may only read, back up and see the status, whatever IsAdmin says.
	IsReader func(*x509.Certificate) bool
	// ObserveCall, if set, runs on the loop for each call that reached admission, except watches.
	// method is a name such as "Range", "List" or "Txn", and typeName is that of keyspace.Layout.
	ObserveCall func(method, typeName string, code codes.Code, duration time.Duration)
	Logger      *slog.Logger

	// WorkerCount, MaxConnections, MaxHandshakes and MaxStreams are those of grpcserver.Options.
	WorkerCount, MaxConnections, MaxHandshakes, MaxStreams int
	// MaxRequestBytes is the size limit of a request.
	MaxRequestBytes int
	// SlowRequestThreshold is the duration from which a call is logged. Zero logs none.
	SlowRequestThreshold time.Duration
	// Memory is charged for incomplete requests, unanswered calls, and the unread responses other than
	// lists and events. The default is 1 GiB.
	Memory *flowcontrol.Budget
	// CallMemory and ThrottleTransfer are those of grpcserver.Options.
	CallMemory       *flowcontrol.Budget
	ThrottleTransfer func(size int)
}

// Frontend is a running server. Its methods are safe for concurrent use.
type Frontend struct {
	dependencies Dependencies
	options      Options
	server       *grpcserver.Server
	// postedBytes is the cost of the uncharged requests that wait for the loop.
	postedBytes   atomic.Int64
	rejectedCount atomic.Uint64
	refusedFlows  refusedFlows

	// The remaining fields belong to the loop.
	scheduleFlush func()
	pending       pendingLimiter
	// watchBacklog is the parent of each watchCall.backlog.
	watchBacklog *flowcontrol.Budget
	leaseSerials *leaseSerials
	databaseSize databaseSize
	diagnostics  diagnostics
	largeValues  recentVersions
}

// Start serves listener until Shutdown or Close. It must be called on the loop, or before the loop
// runs.
func Start(listener net.Listener, dependencies Dependencies, options Options) (*Frontend, error) {
	options.MaxRequestBytes = cmp.Or(options.MaxRequestBytes, DefaultRequestLimit)
	options.Memory = cmp.Or(options.Memory, flowcontrol.NewBudget(1<<30))
	if options.ObserveCall == nil {
		options.ObserveCall = func(string, string, codes.Code, time.Duration) {}
	}
	f := &Frontend{
		dependencies: dependencies, options: options, leaseSerials: newLeaseSerials(dependencies),
		watchBacklog: options.Memory.NewShare(memoryShare),
	}
	f.pending.shared, f.pending.usedBytes, f.pending.uploadBytes = options.Memory, map[uint64]int64{}, map[uploadKey]int64{}
	f.pending.groupCounts, f.pending.reservedBytes = map[uint64]int64{}, map[uint64]int64{}
	f.pending.maxReservedCount = cmp.Or(options.MaxConnections, grpcserver.DefaultMaxConnections)
	f.pending.root = options.Memory.NewChild(int64(memoryShare*float64(options.Memory.GetLimit())), memoryShare)
	f.pending.scheduleDispatch = dependencies.Loop.NewTrigger(f.admitLargeRequests)
	f.diagnostics = newDiagnostics(dependencies.Loop, options.Logger)
	flush := func() { f.server.Flush() }
	f.scheduleFlush = dependencies.Loop.NewTrigger(func() { dependencies.Driver.RunAfterBatch(flush) })
	var err error
	f.server, err = grpcserver.Start(listener, grpcserver.Options{
		NewHandler: func() grpcserver.Handler { return newHandler(f) }, TLSConfig: options.TLSConfig,
		Logger: options.Logger, WorkerCount: options.WorkerCount, MaxConnections: options.MaxConnections, MaxStreams: options.MaxStreams,
		MessageMemory: options.Memory, CallMemory: options.CallMemory, HTTPDocuments: map[string]string{"/version": versionDocument},
		MaxHandshakes: options.MaxHandshakes, IsAdmissionDelayed: f.pending.hasStarvedFlow.Load,
		IsSaturated: func() bool { return f.postedBytes.Load() >= maxPostedBytes }, ThrottleTransfer: options.ThrottleTransfer,
	})
	if err != nil {
		return nil, err
	}
	dependencies.Loop.SetTickSource(tickSource{f})
	return f, nil
}

// Shutdown tells clients to reconnect elsewhere, ends watch streams with Unavailable, and waits
// for the other calls until ctx ends. The loop must keep running, so it must not be the caller.
func (f *Frontend) Shutdown(ctx context.Context) error { return f.server.Shutdown(ctx) }

// SetWithdrawn with true moves all clients to other gateways and refuses new connections.
func (f *Frontend) SetWithdrawn(isWithdrawn bool) { f.server.SetSuspended(isWithdrawn) }

// Close closes the listener and all connections.
func (f *Frontend) Close() { f.server.Close() }

// Statistics are the gauges and counters of a Frontend.
type Statistics struct {
	ConnectionCount, PendingBytes, MaxPendingBytes int
	// RejectedCount counts the requests that a worker refused, which ObserveCall does not see.
	RejectedCount uint64
}

// GetStatistics must be called on the loop.
func (f *Frontend) GetStatistics() Statistics {
	return Statistics{
		ConnectionCount: f.server.GetConnectionCount(), RejectedCount: f.rejectedCount.Load(),
		PendingBytes: int(f.pending.root.GetUsed()), MaxPendingBytes: int(f.pending.root.GetLimit()),
	}
}

func (f *Frontend) getState() *cluster.State { return f.dependencies.View.GetState() }

func (f *Frontend) newHeader(revision domain.Revision) etcdwire.Header {
	return etcdwire.Header{ClusterID: f.getState().ClusterID, MemberID: uint64(f.dependencies.Loop.ID), Revision: revision}
}
