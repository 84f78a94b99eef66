// Package handshake bounds the descriptors and the memory of accepted connections whose other end has not
// identified itself yet.
package handshake

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// MaxInputSize is the number of bytes that one handshake may read.
	MaxInputSize = 32 << 10
	// MemorySize is the memory of a TLS handshake that has read MaxInputSize bytes.
	MemorySize = 4 * MaxInputSize

	// While a connection waits for a slot, the oldest handshake is closed after a timeout. Each such eviction
	// halves the timeout and any other release doubles it, so that a queue of stalled connections drains quickly.
	minEvictionTimeout = 50 * time.Millisecond
	maxEvictionTimeout = 2 * time.Second
	// A lack of CPU time can make every handshake slower than that timeout. The oldest 1/protectedDivisor of the slots therefore
	// have protectedTimeout instead, and the others get 1.5 times as long as the finished handshakes have recently taken.
	protectedDivisor, protectedTimeout = 8, 5 * time.Second
)

var errInputTooLarge = fmt.Errorf("the handshake exceeds %d bytes", MaxInputSize)

// Limiter has a fixed number of slots for concurrent handshakes. It is safe for concurrent use.
type Limiter struct {
	slotCount int
	// admissionLock has an element while a caller of Admit is first in the queue. slotReleased wakes that caller.
	admissionLock, slotReleased chan struct{}

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// connections has the *Conn of each occupied slot, oldest first.
	connections     list.List
	evictionTimeout time.Duration
	// finishDuration is a decaying maximum of the durations of the finished handshakes. It also decays with each eviction.
	finishDuration time.Duration
}

// NewLimiter returns a limiter with slotCount slots, or at least one.
func NewLimiter(slotCount int) *Limiter {
	return &Limiter{slotCount: max(slotCount, 1), admissionLock: make(chan struct{}, 1), slotReleased: make(chan struct{}, 1)}
}

// Admit waits for a slot for socket. If ctx ends first, it closes socket and returns net.ErrClosed.
func (l *Limiter) Admit(ctx context.Context, socket net.Conn) (*Conn, error) {
	select {
	case l.admissionLock <- struct{}{}:
		defer func() { <-l.admissionLock }()
	case <-ctx.Done():
	}
	c := &Conn{Conn: socket, limiter: l}
	for ctx.Err() == nil {
		delay := l.tryAcquireSlot(c)
		if delay == 0 {
			return c, nil
		}
		select {
		case <-l.slotReleased:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	_ = socket.Close() // Nothing depends on the result.
	return nil, net.ErrClosed
}

// tryAcquireSlot returns zero if c has a slot, and otherwise the delay until the next attempt.
func (l *Limiter) tryAcquireSlot(c *Conn) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch l.connections.Len() {
	case 0:
		l.evictionTimeout, l.finishDuration = maxEvictionTimeout, 0
	case l.slotCount:
		oldest := l.findEvictionCandidate()
		if delay := max(l.evictionTimeout, min(l.finishDuration*3/2, protectedTimeout)) - time.Since(oldest.startTime); delay > 0 {
			return delay
		}
		l.connections.Remove(oldest.element)
		oldest.element, l.evictionTimeout = nil, max(l.evictionTimeout/2, minEvictionTimeout)
		l.finishDuration /= 2
		_ = oldest.Conn.Close() // Its owner may have closed it.
	}
	c.startTime, c.element = time.Now(), l.connections.PushBack(c)
	return 0
}

// findEvictionCandidate returns the oldest handshake that is not protected. It requires the mutex.
func (l *Limiter) findEvictionCandidate() *Conn {
	element := l.connections.Front()
	if time.Since(element.Value.(*Conn).startTime) < protectedTimeout {
		for range l.slotCount / protectedDivisor {
			element = element.Next()
		}
	}
	return element.Value.(*Conn)
}

func (l *Limiter) releaseSlot(c *Conn, isFinished bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.element == nil {
		return
	}
	if l.connections.Remove(c.element); isFinished {
		l.finishDuration = max(time.Since(c.startTime), l.finishDuration*3/4)
	}
	c.element, l.evictionTimeout = nil, min(2*l.evictionTimeout, maxEvictionTimeout)
	select {
	case l.slotReleased <- struct{}{}:
	default:
	}
}

// Conn holds a slot until FinishHandshake or Close.
type Conn struct {
	net.Conn
	limiter *Limiter
	// inputSize and isFinished belong to the reader.
	inputSize  int
	isFinished bool
	// The limiter's mutex guards the remaining fields. element is nil without a slot.
	startTime time.Time
	element   *list.Element
}

// Read fails once the handshake has read MaxInputSize bytes.
func (c *Conn) Read(buffer []byte) (int, error) {
	if c.isFinished {
		return c.Conn.Read(buffer)
	}
	if c.inputSize == MaxInputSize {
		return 0, errInputTooLarge
	}
	length, err := c.Conn.Read(buffer[:min(len(buffer), MaxInputSize-c.inputSize)])
	c.inputSize += length
	return length, err
}

// FinishHandshake releases the slot and ends the limit on input. It must not be concurrent with Read.
func (c *Conn) FinishHandshake() {
	c.isFinished = true
	c.limiter.releaseSlot(c, true)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	defer c.limiter.releaseSlot(c, false)
	return c.Conn.Close()
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	if socket, hasDescriptor := c.Conn.(syscall.Conn); hasDescriptor {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// LimitListener returns a listener that passes each connection to Admit. Further connections wait in the
// kernel, where they need no descriptor.
func (l *Limiter) LimitListener(listener net.Listener) net.Listener {
	return limitedListener{listener, l}
}

type limitedListener struct {
	net.Listener
	limiter *Limiter
}

// Accept implements net.Listener.
func (l limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.limiter.Admit(context.Background(), socket)
}
