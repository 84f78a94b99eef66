// Package grpcserver is a gRPC server that runs directly on non-blocking sockets, with no
// goroutine per call or per connection.
//
// A few workers share the connections. Each runs on one goroutine at a time, owns all state of its
// connections and repeats four steps: read every ready socket once and pass the complete request
// messages to its Handler; take the responses that other goroutines have queued; encode them; and
// write each connection once. Nothing blocks, so a client that stops reading delays only itself.
//
// The server ignores call metadata and grpc-timeout: a client cancels a call at its own deadline.
// It supports no message compression, and of HTTP/1 only the GET of a constant document.
package grpcserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/flowcontrol"
	"github.com/rovana-cloud/kshard/internal/net/handshake"
)

// Method is the implementation of one gRPC method.
type Method struct {
	// HandleMessage receives a request on the stream's worker and must not block. message is
	// valid only until it returns.
	HandleMessage func(stream *Stream, message []byte)
	// AdmitMessage, if set, receives the start and the size of a request above MaxSmallMessageSize, under
	// the rules of HandleMessage. The handler accounts for its memory from then on, and the client
	// keeps the rest until Stream.ResumeInput. A bidirectional method must not set it.
	AdmitMessage func(stream *Stream, prefix []byte, size int)
	// IsBidirectional marks a long-lived call with any number of requests. Shutdown ends such a
	// call with Unavailable instead of waiting for it. Any other method receives one request.
	IsBidirectional bool
	// HasSideEffects marks a call that must not be resent once it has reached the handler. A bidirectional
	// method must not set it.
	HasSideEffects bool
	// MaxMessageSize is the size limit of one request, in bytes.
	MaxMessageSize int
	// TooLargeError replaces the ResourceExhausted status of a request above MaxMessageSize.
	TooLargeError error
}

// Handler serves the calls of one worker. Its methods run on that worker and must not block.
type Handler interface {
	// FindMethod returns the method for a path such as "/package.Service/Method", or the status
	// error with which the call is refused. The server caches the result.
	FindMethod(path string) (*Method, error)
	// FinishBatch follows every group of callbacks, before the worker waits for more work. With canDefer, the
	// worker reads its sockets only in ticks, and the done function of ReadRequests follows any request of the batch.
	FinishBatch(canDefer bool)
}

// DefaultMaxConnections is the default of Options.MaxConnections.
const DefaultMaxConnections = 50_000

// Options configures a Server. A zero limit selects its default.
type Options struct {
	// NewHandler is called once for each worker.
	NewHandler func() Handler
	// IsSaturated, if set, reports whether the handlers' consumer has a backlog. Meanwhile the workers only
	// write, so that requests wait at their clients. It must be safe for concurrent use.
	IsSaturated func() bool
	// IsAdmissionDelayed, if set, reports whether a request waits for Stream.ResumeInput. The admitted requests of
	// stalled clients are then reset. It must be safe for concurrent use.
	IsAdmissionDelayed func() bool
	// ThrottleTransfer, if set, receives the size of each read and write, and may delay the worker.
	ThrottleTransfer func(size int)
	// TLSConfig enables TLS. The listener itself must be a plain one.
	TLSConfig *tls.Config
	// HTTPDocuments maps a path to the JSON document that answers an HTTP/1 GET.
	HTTPDocuments map[string]string
	// Logger defaults to discarding.
	Logger *slog.Logger
	// WorkerCount defaults to half of GOMAXPROCS, from 1 to 8.
	WorkerCount int
	// MaxConnections bounds the open connections. A further connection replaces one that is in its handshake, or is closed at once.
	MaxConnections int
	// MaxHandshakes bounds those between their first byte and their preface. It defaults to 1,024.
	MaxHandshakes int
	// MaxStreamsPerConnection defaults to 65,536. Clients queue further calls themselves.
	MaxStreamsPerConnection int
	// MaxStreams bounds the open calls of all connections, except for a reserve for those that have few.
	// It defaults to 1,000,000.
	MaxStreams int
	// CallMemory is charged for open calls, and is unlimited by default. MessageMemory is charged for
	// incomplete requests and unsent responses, and defaults to 4 GiB. Both may have other users.
	CallMemory, MessageMemory *flowcontrol.Budget
	// StallTimeout ends a connection or a call that has output to send, or a request to complete,
	// and makes no progress. It also bounds the handshake. It defaults to one minute.
	StallTimeout time.Duration
}

func (o *Options) setDefaults() {
	if o.ThrottleTransfer == nil {
		o.ThrottleTransfer = func(int) {}
	}
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.WorkerCount = cmp.Or(o.WorkerCount, min(max(runtime.GOMAXPROCS(0)/2, 1), 8))
	o.MaxConnections = cmp.Or(o.MaxConnections, DefaultMaxConnections)
	o.MaxHandshakes = cmp.Or(o.MaxHandshakes, 1024)
	o.MaxStreamsPerConnection = cmp.Or(o.MaxStreamsPerConnection, 1<<16)
	o.MaxStreams = cmp.Or(o.MaxStreams, 1_000_000)
	o.CallMemory = cmp.Or(o.CallMemory, flowcontrol.NewBudget(flowcontrol.Unlimited))
	o.MessageMemory = cmp.Or(o.MessageMemory, flowcontrol.NewBudget(4<<30))
	o.StallTimeout = cmp.Or(o.StallTimeout, time.Minute)
	if o.TLSConfig != nil {
		o.TLSConfig = adaptTLSConfig(o.TLSConfig)
	}
}

// Server accepts connections from one listener. Its methods are safe for concurrent use.
type Server struct {
	options       Options
	listener      net.Listener
	workers       []*worker
	startTime     time.Time
	meter         workMeter
	helpers       helperPool
	budgets       budgets
	backlogMemory *flowcontrol.Budget
	handshakes    *handshake.Limiter
	pending       pendingConnections

	// connectionCount includes the connections that are still in their handshake.
	connectionCount  atomic.Int64
	lastConnectionID atomic.Uint64
	isSuspended      atomic.Bool
	acceptContext    context.Context
	cancelAccepting  context.CancelFunc
	acceptGroup      sync.WaitGroup
	workerGroup      sync.WaitGroup
}

func newServer(listener net.Listener, options Options) *Server {
	options.setDefaults()
	return &Server{
		options: options, listener: listener, startTime: time.Now(), budgets: newServerBudgets(&options),
		backlogMemory: flowcontrol.NewBudget(max(options.MessageMemory.GetLimit()/backlogMemoryDivisor, minBacklogMemory)),
		handshakes:    handshake.NewLimiter(options.MaxHandshakes),
		helpers:       helperPool{size: options.WorkerCount / 2, signal: make(chan struct{})},
	}
}

// Start serves listener, which must yield TCP or Unix connections, until Shutdown or Close.
func Start(listener net.Listener, options Options) (*Server, error) {
	s := newServer(listener, options)
	for range s.options.WorkerCount {
		w, err := openWorker(s)
		if err != nil {
			for _, w := range s.workers {
				w.closePollers()
			}
			return nil, fmt.Errorf("create a socket poller: %w", err)
		}
		s.workers = append(s.workers, w)
	}
	for _, w := range s.workers {
		s.workerGroup.Go(w.run)
	}
	s.acceptContext, s.cancelAccepting = context.WithCancel(context.Background())
	s.acceptGroup.Go(s.acceptConnections)
	for range s.helpers.size {
		s.workerGroup.Go(s.runHelper)
	}
	return s, nil
}

func (s *Server) acceptConnections() {
	const retryDelay = 100 * time.Millisecond
	var warningTime time.Time
	for index := 0; ; index++ {
		socket, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.options.Logger.Warn("cannot accept a client connection; check the open-file limit", "error", err)
			time.Sleep(retryDelay)
			continue
		}
		isFull := !s.tryCountConnection()
		if isFull && time.Since(warningTime) > time.Minute {
			warningTime = time.Now()
			s.options.Logger.Warn("refusing client connections; raise --memory-limit or the limit on open files", "limit", s.options.MaxConnections)
		}
		if isFull || s.isSuspended.Load() {
			s.connectionCount.Add(-1)
			_ = socket.Close()
			continue
		}
		w := s.workers[index%len(s.workers)]
		ctx, cancel := context.WithTimeout(s.acceptContext, s.options.StallTimeout)
		removeConnection := s.pending.addConnection(cancel)
		s.acceptGroup.Go(func() {
			defer cancel()
			err := s.adoptSocket(ctx, socket, w)
			if err != nil {
				s.connectionCount.Add(-1)
			}
			if removeConnection(); err != nil && !errors.Is(err, io.EOF) && !errors.Is(ctx.Err(), context.Canceled) {
				s.options.Logger.Info("refused a client connection", "client", socket.RemoteAddr().String(), "error", err)
			}
		})
	}
}

// tryCountConnection adds a connection to connectionCount, and reports whether that is within the limit.
func (s *Server) tryCountConnection() bool {
	isFull := func() bool { return s.connectionCount.Load() > int64(s.options.MaxConnections) }
	for s.connectionCount.Add(1); isFull(); {
		if !s.pending.evictOldest() {
			return !isFull()
		}
	}
	return true
}

// GetConnectionCount returns the number of open client connections.
func (s *Server) GetConnectionCount() int { return int(s.connectionCount.Load()) }

// Shutdown stops accepting, sends GOAWAY, ends bidirectional calls with Unavailable and waits for
// all other calls. When ctx ends first, it closes the remaining connections and returns ctx.Err().
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopWorkers((*worker).startDraining)
	stop := context.AfterFunc(ctx, func() { s.stopWorkers((*worker).closeConnections) })
	s.workerGroup.Wait()
	if !stop() {
		return ctx.Err()
	}
	return nil
}

// Close closes the listener and all connections, and waits for the workers.
func (s *Server) Close() {
	s.stopWorkers((*worker).closeConnections)
	s.workerGroup.Wait()
}

func (s *Server) stopWorkers(stop func(*worker)) {
	_ = s.listener.Close()
	s.cancelAccepting()
	s.acceptGroup.Wait()
	for _, w := range s.workers {
		w.post(func() { stop(w) })
	}
}
