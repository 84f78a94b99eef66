package etcdconn

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
)

const (
	timeoutCheckInterval = 200 * time.Millisecond
	dialTimeout          = 5 * time.Second
	minReconnectDelay    = 50 * time.Millisecond
	maxReconnectDelay    = time.Second
)

// Options configures a Pool. Zero fields take defaults.
type Options struct {
	// TLS enables TLS for every endpoint.
	TLS *tls.Config
	// KeepaliveInterval is the silence after which a connection with open streams is
	// pinged, and KeepaliveTimeout the further silence after which it is closed. The
	// defaults are kube-apiserver's: 30 and 10 seconds.
	KeepaliveInterval, KeepaliveTimeout time.Duration
	// OnPass, if not nil, is called concurrently after a worker has read or written socketCount sockets, none
	// of which had waited for it longer than lag.
	OnPass func(lag time.Duration, socketCount int)
}

// Pool owns a set of clients, the workers that serve their sockets, and the goroutine that enforces their timeouts.
type Pool struct {
	options            Options
	scheme             string
	ctx                context.Context
	cancel             context.CancelFunc
	lastError          atomic.Pointer[error]
	workers            []*worker
	workerGroup, group sync.WaitGroup

	mutex       sync.Mutex
	clients     []*Client
	connections map[*connection]struct{}
	dialCount   int
}

// NewPool returns an empty pool. The caller must close it.
func NewPool(options Options) (*Pool, error) {
	options.KeepaliveInterval = cmp.Or(options.KeepaliveInterval, 30*time.Second)
	options.KeepaliveTimeout = cmp.Or(options.KeepaliveTimeout, 10*time.Second)
	pool := &Pool{options: options, scheme: "http", connections: map[*connection]struct{}{}}
	if options.TLS != nil {
		pool.scheme = "https"
		pool.options.TLS = options.TLS.Clone()
		pool.options.TLS.NextProtos = []string{"h2"}
	}
	pool.ctx, pool.cancel = context.WithCancel(context.Background())
	pool.group.Go(pool.runTimeoutChecks)
	for range max(1, processorCount*3/4) {
		worker, err := newWorker(pool)
		if err != nil {
			pool.Close()
			return nil, fmt.Errorf("create a poller: %w", err)
		}
		pool.workers = append(pool.workers, worker)
		pool.workerGroup.Go(worker.run)
	}
	return pool, nil
}

// Close ends every call and connection, and waits for the pool's goroutines.
func (p *Pool) Close() {
	p.cancel()
	p.group.Wait()
	for _, worker := range p.workers {
		worker.stop()
	}
	p.workerGroup.Wait()
	for _, client := range p.clients {
		client.dispatchWaiting()
	}
}

// CountConnections returns the number of connections that accept streams, and the
// number that the pool tries to maintain.
func (p *Pool) CountConnections() (usable, total int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection := range p.connections {
		if connection.usable.Load() {
			usable++
		}
	}
	for _, client := range p.clients {
		total += len(client.connections)
	}
	return usable, total
}

// GetLastError returns the most recent connection error, or nil.
func (p *Pool) GetLastError() error {
	if err := p.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

func (p *Pool) recordError(err error) { p.lastError.Store(&err) }

func (p *Pool) runTimeoutChecks() {
	for WaitForDelay(p.ctx, timeoutCheckInterval) {
		p.mutex.Lock()
		clients, connections := p.clients, slices.Collect(maps.Keys(p.connections))
		p.mutex.Unlock()
		now := time.Now()
		for _, connection := range connections {
			connection.checkTimeouts(now)
		}
		for _, client := range clients {
			client.expireWaiting(now)
		}
	}
}

// Client keeps one connection to each endpoint and spreads calls round-robin over the
// usable ones, as clientv3 does. While none is usable, calls wait until their deadline.
type Client struct {
	pool        *Pool
	connections []atomic.Pointer[connection]
	nextIndex   atomic.Uint32

	mutex   sync.Mutex
	waiting []*Stream
}

// NewClient starts connecting to endpoints, each HOST:PORT with an optional URL scheme.
func (p *Pool) NewClient(endpoints []string) *Client {
	client := &Client{pool: p, connections: make([]atomic.Pointer[connection], len(endpoints))}
	p.mutex.Lock()
	client.nextIndex.Store(uint32(len(p.clients)))
	p.clients = append(p.clients, client)
	p.mutex.Unlock()
	for index, endpoint := range endpoints {
		if _, address, hasScheme := strings.Cut(endpoint, "://"); hasScheme {
			endpoint = address
		}
		p.group.Go(func() { client.maintainConnection(index, endpoint) })
	}
	return client
}

func (c *Client) maintainConnection(index int, address string) {
	for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
		if socket, plaintext, err := dial(c.pool.ctx, address, c.pool.options.TLS); err != nil {
			c.pool.recordError(err)
		} else {
			connection := newConnection(c, socket, plaintext, address)
			c.pool.addConnection(connection)
			c.connections[index].Store(connection)
			connection.mutex.Lock()
			connection.unlockAndFlush()
			select {
			case <-connection.retired:
			case <-c.pool.ctx.Done():
			}
			if connection.frameCount.Load() > 0 {
				delay = minReconnectDelay
			}
		}
		if !WaitForDelay(c.pool.ctx, delay) {
			return
		}
	}
}

func (p *Pool) addConnection(connection *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialCount++
	connection.worker, p.connections[connection] = p.workers[p.dialCount%len(p.workers)], struct{}{}
}

func (p *Pool) removeConnection(connection *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, connection)
}

// Start begins a call. It never blocks on the network or runs a callback itself.
func (c *Client) Start(call Call) *Stream {
	stream := &Stream{call: call}
	c.dispatch(stream)
	return stream
}

// Invoke performs a unary call and returns a copy of its response.
func (c *Client) Invoke(method string, request []byte, timeout time.Duration) (response []byte, err error) {
	done := make(chan struct{})
	c.Start(Call{Method: method, Request: request, Deadline: time.Now().Add(timeout),
		OnDone: func(message []byte, callErr error) {
			response, err = bytes.Clone(message), callErr
			close(done)
		}})
	<-done
	return response, err
}

func (c *Client) dispatch(stream *Stream) {
	if c.startOnNextConnection(stream) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The second attempt, under mutex, cannot miss a concurrent dispatchWaiting.
	switch {
	case c.startOnNextConnection(stream):
	case c.pool.ctx.Err() != nil:
		go stream.finish(nil, &Error{Code: codes.Canceled, Message: "client closed", NotSent: true})
	default:
		c.waiting = append(c.waiting, stream)
	}
}

func (c *Client) startOnNextConnection(stream *Stream) bool {
	count := uint32(len(c.connections))
	first := c.nextIndex.Add(1)
	for offset := range 2 * count { // the second pass ignores AvoidEndpoint
		connection := c.connections[(first+offset)%count].Load()
		if connection == nil || (offset < count && connection.authority == stream.call.AvoidEndpoint) {
			continue
		}
		if connection.usable.Load() && connection.startStream(stream) {
			if offset > 0 {
				c.nextIndex.Add(offset) // keeps the usable connections evenly loaded
			}
			return true
		}
	}
	return false
}

func (c *Client) dispatchWaiting() {
	c.mutex.Lock()
	waiting := c.waiting
	c.waiting = nil
	c.mutex.Unlock()
	for _, stream := range waiting {
		c.dispatch(stream)
	}
}

func (c *Client) expireWaiting(now time.Time) {
	var expired []*Stream
	c.mutex.Lock()
	c.waiting, expired = moveExpired(c.waiting, nil, now)
	c.mutex.Unlock()
	for _, stream := range expired {
		stream.finish(nil, &Error{Code: codes.DeadlineExceeded, Message: "no endpoint is connected", NotSent: true})
	}
}

// WaitForDelay waits for duration or the end of ctx, and reports whether ctx is still active.
func WaitForDelay(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return ctx.Err() == nil
	}
}
