package grpcserver

import (
	"container/list"
	"context"
	"sync"
)

// pendingConnections holds the accepted connections that no worker has yet. At Options.MaxConnections, a new
// connection replaces the oldest of them, so they cannot keep out a client that completes its handshake. It is safe for
// concurrent use.
type pendingConnections struct {
	mutex sync.Mutex
	// connections holds *pendingConnection, oldest first.
	connections list.List
}

type pendingConnection struct {
	cancelHandshake context.CancelFunc
	// finished is closed once the handshake has ended, and a failed one has left Server.connectionCount.
	finished chan struct{}
}

// addConnection returns the function that reports the end of the handshake.
func (p *pendingConnections) addConnection(cancelHandshake context.CancelFunc) (removeConnection func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := &pendingConnection{cancelHandshake, make(chan struct{})}
	element := p.connections.PushBack(added)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.connections.Remove(element)
		close(added.finished)
	}
}

// evictOldest cancels the oldest handshake and waits for its end, which may still be a success. It reports whether there was one.
func (p *pendingConnections) evictOldest() bool {
	p.mutex.Lock()
	front := p.connections.Front()
	p.mutex.Unlock()
	if front == nil {
		return false
	}
	oldest := front.Value.(*pendingConnection)
	oldest.cancelHandshake()
	<-oldest.finished
	return true
}
