package transport

import (
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/rovana-cloud/kshard/internal/net/poller"
)

const (
	receiveBufferSize = 256 << 10
	// maxReadSize is how much one connection reads before the others have their turn.
	maxReadSize = 1 << 20
	// MaxWakeupsPerTick limits the mean rate at which a busy node's receiver wakes, however many peers send to it.
	MaxWakeupsPerTick = 16
)

// receiver reads all connections except the bulk ones, on one goroutine. While the loop has a tick interval,
// it waits for them, the mailbox and the timers in its own thread, so that no event involves the Go scheduler.
type receiver struct {
	driver  *Driver
	sockets *poller.Poller
	waiter  *poller.ThreadWaiter
	// wake is waiter.Wake.
	wake func()

	// mutex guards the fields of this group.
	mutex                    sync.Mutex
	added                    []*connection
	isInterrupted, isStopped bool

	// The remaining fields belong to the receiver's goroutine. events hold size received bytes.
	connections map[int]*connection // by descriptor
	scratch     []byte
	events      []event
	size        int
	yielder     poller.Yielder
	// nextWakeTime is the earliest time that MaxWakeupsPerTick allows.
	nextWakeTime time.Duration
}

func newReceiver(d *Driver) (*receiver, error) {
	sockets, err := poller.New()
	if err != nil {
		return nil, err
	}
	waiter, err := poller.NewThreadWaiter(sockets)
	if err != nil {
		sockets.Close()
		return nil, err
	}
	return &receiver{
		driver: d, sockets: sockets, waiter: waiter, wake: waiter.Wake, yielder: poller.NewYielder(),
		connections: map[int]*connection{}, scratch: make([]byte, receiveBufferSize),
	}, nil
}

// interrupt ends the current or next wait for the sockets. It is safe on any goroutine.
func (r *receiver) interrupt() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isInterrupted && !r.isStopped {
		r.isInterrupted = true
		r.sockets.Interrupt()
	}
}

// addConnection makes the receiver read c, report its end and release it. It is safe on any goroutine.
func (r *receiver) addConnection(c *connection) {
	r.mutex.Lock()
	if r.isStopped {
		c.polled.release()
	} else {
		r.added = append(r.added, c)
	}
	r.mutex.Unlock()
	r.interrupt()
}

// takeAdded returns the new connections, and clears any interrupt.
func (r *receiver) takeAdded(isLastCall bool) (added []*connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isInterrupted {
		r.sockets.ClearInterrupt()
	}
	added, r.added, r.isInterrupted, r.isStopped = r.added, nil, false, isLastCall
	return added
}

// run returns once the driver has stopped and interrupt has been called.
func (r *receiver) run() {
	d := r.driver
	for hasBacklog := false; !d.isStopped.Load(); {
		descriptors := r.waitForSockets(hasBacklog)
		hasBacklog = len(descriptors) >= poller.MaxReadyCount
		for _, descriptor := range descriptors {
			if r.readConnection(r.connections[descriptor]); r.size >= maxReadSize {
				hasBacklog = true
				r.submitEvents()
			}
		}
		for _, c := range r.takeAdded(false) {
			r.connections[c.polled.descriptor] = c
			if err := r.sockets.Add(c.polled.descriptor); err != nil {
				c.cancel(err)
			}
			r.readConnection(c) // TLS may have read past the end of the handshake.
		}
		r.submitEvents()
	}
	for _, c := range slices.AppendSeq(r.takeAdded(true), maps.Values(r.connections)) {
		c.polled.release()
	}
	r.waiter.Close()
	r.sockets.Close()
}

func (r *receiver) waitForSockets(hasBacklog bool) []int {
	d := r.driver
	interval, hasWork := d.mailbox.getPollState()
	if interval == 0 {
		return r.sockets.Wait()
	}
	if r.sockets.SuspendWakeups(); hasBacklog || hasWork {
		return r.sockets.Poll()
	}
	r.yielder.YieldIfSaturated()
	now := d.GetTime()
	if r.nextWakeTime = max(r.nextWakeTime, now-interval) + interval/MaxWakeupsPerTick; r.nextWakeTime > now {
		poller.Sleep(min(r.nextWakeTime-now, maxWaitDuration))
	}
	defer d.mailbox.finishWait()
	return r.waiter.Wait(d.mailbox.startWait(d.GetTime(), r.wake))
}

// readConnection appends the messages of c to events, and removes c if it has ended.
func (r *receiver) readConnection(c *connection) {
	c.polled.readLimit = maxReadSize
	err := c.ctx.Err()
	for err == nil {
		var size int
		r.events, size, err = c.readMessages(r.events, r.scratch)
		r.size += size
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return
	}
	r.submitEvents()
	delete(r.connections, c.polled.descriptor)
	r.sockets.Remove(c.polled.descriptor)
	c.reportClosed(err)
	c.polled.release()
}

func (r *receiver) submitEvents() {
	d := r.driver
	isOwner := d.mailbox.addEvents(r.size, r.events...) || d.mailbox.poll(d.GetTime())
	if isOwner && d.options.UsesParallelIO && len(r.events) >= MinParallelPacketCount {
		d.wake <- struct{}{}
		isOwner = false
	}
	clear(r.events)
	r.events, r.size = r.events[:0], 0
	d.finishReading(isOwner)
}
