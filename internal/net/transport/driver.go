// Package transport runs an event loop on a real machine: with the monotonic clock, background
// goroutines, and TCP or mutual TLS between nodes.
//
// Events are processed in batches. All messages that a batch sends to one peer leave in one non-blocking
// write at its end, unless they are large. Deferrable messages wait for such a write, or for the loop's tick.
//
// At most one goroutine runs the loop at a time. A goroutine that has just read messages or finished background
// work runs one batch itself, which saves a wake-up. On a node with a tick interval the receiver also runs the timers
// and the posted callbacks. The goroutine of Run handles everything else, and any backlog.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	defaultQueueSize   = 64 << 20
	maxIdleWorkerCount = 64
)

// Options configure a Driver. Its functions must be safe for concurrent use.
type Options struct {
	ID domain.NodeID
	// ClusterName must be equal on both ends of a connection.
	ClusterName string
	// Listener accepts peers. The driver closes it.
	Listener net.Listener
	// MaxHandshakes bounds the accepted connections that have not sent their hello. Zero selects 1,024.
	MaxHandshakes int
	// ResolveAddress returns a node's HOST:PORT, or "" if it is unknown. A node without an
	// address is reachable only while it keeps a connection open.
	ResolveAddress func(domain.NodeID) string
	// Resolver looks up the host names in those addresses. Nil selects the system's.
	Resolver *net.Resolver
	// QueueSize is the number of received bytes at which readers wait for the loop, and the number of unsent
	// bytes of one link at which large messages are dropped. Zero selects 64 MiB.
	QueueSize int
	// TotalQueueSize bounds the unsent bytes of all links together. It is at least 4*QueueSize.
	TotalQueueSize int
	// IdleTimeout is the time without a message after which a connection closes. Zero selects 15 s.
	IdleTimeout time.Duration
	// UsesParallelIO runs the socket calls of batches with MinParallelPacketCount packets beside the loop. That costs
	// slightly more CPU, so it suits a node whose loop limits the cluster: a coordinator without another role.
	UsesParallelIO bool
	// ThrottleTransfer, if set, receives the size of each read's frames, and may delay the next read.
	ThrottleTransfer func(size int)
	// ServerTLS and GetClientTLS are both nil for plain TCP.
	ServerTLS    *tls.Config
	GetClientTLS func(host string) *tls.Config
	Logger       *slog.Logger
}

// Statistics are cumulative counters, safe for concurrent use.
type Statistics struct {
	BatchCount, SentMessageCount, SentByteCount, WriteCount, DroppedMessageCount, DisconnectCount atomic.Uint64
}

// Driver implements eventloop.Driver. Post, PostDeferrable, Stop, Halt and GetTime are safe on any goroutine; Send,
// RunInBackground and RunAfterBatch belong to the loop.
type Driver struct {
	Loop       *eventloop.Loop
	Statistics Statistics

	options    Options
	origin     time.Time
	ctx        context.Context // ends when the driver stops
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	isStopped  atomic.Bool
	// wake passes ownership of the loop to the goroutine of Run.
	wake            chan struct{}
	timer           *time.Timer
	jobs            chan job
	idleWorkerCount atomic.Int32
	lastWarningTime atomic.Int64
	// redialCount is the number of failed links that wait for their backoff or are dialling.
	redialCount atomic.Int32
	hosts       hostResolver
	mailbox     *mailbox
	// handshakeCPUs has an element for each handshake that is computing.
	handshakeCPUs chan struct{}
	receiver      *receiver
	// backlogSize is the sum of the connections' queueSize.
	backlogSize atomic.Int64

	// mutex guards the fields of this group.
	mutex       sync.Mutex
	haltError   error
	connections map[*connection]struct{}

	// The fields below belong to the owner of the loop.
	spareEvents   []event
	followingWork func()
	timerDeadline time.Duration // zero if timer is not armed
	isPolled      bool
	links         map[linkID]*link
	dirtyLinks    []*link
	// postponedWrites is empty except during flushLinks.
	postponedWrites []*connection
}

// New returns a driver whose loop starts with Run. Until then, the caller may use Loop directly.
func New(options Options) *Driver {
	options.QueueSize = cmp.Or(options.QueueSize, defaultQueueSize)
	options.TotalQueueSize = max(options.TotalQueueSize, 4*options.QueueSize)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, defaultIdleTimeout)
	now := time.Now()
	d := &Driver{
		options: options, origin: now.Add(now.Truncate(time.Second).Sub(now)), mailbox: newMailbox(options.QueueSize),
		wake: make(chan struct{}, 1), timer: time.NewTimer(time.Hour), jobs: make(chan job),
		handshakeCPUs: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
		connections:   map[*connection]struct{}{}, links: map[linkID]*link{},
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.wake <- struct{}{}
	d.Loop = eventloop.New(options.ID, d, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), options.Logger)
	d.Loop.SetTickOrigin(d.origin)
	d.Loop.RunOnceJoined(d.closeLinks)
	return d
}

// Run runs the loop until Stop or Halt, and returns the argument of Halt. It closes the listener
// and all connections, but does not wait for background work, which a stalled disk could block.
func (d *Driver) Run() (err error) {
	if d.receiver, err = newReceiver(d); err != nil {
		return fmt.Errorf("create a socket poller: %w", err)
	}
	d.goroutines.Go(d.receiver.run)
	d.goroutines.Go(d.acceptConnections)
	d.goroutines.Go(d.monitorConnections)
	handleTimeout := func() { d.timerDeadline = 0 }
	for {
		select {
		case <-d.wake:
		case <-d.timer.C:
			if !d.mailbox.addEvents(0, event{callback: handleTimeout}) {
				continue
			}
		}
		if d.isStopped.Load() {
			break
		}
		d.runBatch()
	}
	d.timer.Stop()
	d.receiver.interrupt()
	_ = d.options.Listener.Close() // Nothing depends on the result.
	d.goroutines.Wait()
	d.Loop.Close()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.haltError
}

// Stop makes Run return nil, after the events that are already queued and their messages.
func (d *Driver) Stop() {
	d.Post(func() {
		d.Loop.SetTickInterval(0)
		d.Post(func() { d.Halt(nil) })
	})
}

// Halt implements eventloop.Driver.
func (d *Driver) Halt(err error) {
	d.mutex.Lock()
	if !d.isStopped.Swap(true) {
		d.haltError = err
		if d.mailbox.close() {
			d.wake <- struct{}{}
		}
	}
	d.mutex.Unlock()
	d.cancel()
}

// GetTime implements eventloop.Driver. Its origin is a whole second of the wall clock, so that
// periodic work on different nodes coincides and shares packets. No result depends on that.
func (d *Driver) GetTime() time.Duration { return time.Since(d.origin) }

// GetWallTime implements eventloop.Driver.
func (*Driver) GetWallTime() time.Time { return time.Now() }

// Post runs callback on the loop, in order of posting, unless the driver stops first. It never
// blocks and never runs callback on the calling goroutine.
func (d *Driver) Post(callback func()) { d.postCallback(callback, true) }

// PostDeferrable is like Post, but a loop with a tick interval may run callback as late as its next tick.
func (d *Driver) PostDeferrable(callback func()) { d.postCallback(callback, false) }

func (d *Driver) postCallback(callback func(), isUrgent bool) {
	if d.mailbox.postEvent(event{callback: callback}, isUrgent) {
		d.wake <- struct{}{}
	}
}

// RunAfterBatch runs work on the goroutine of the current batch, once that has sent its messages and released the loop.
// work must be short, because it may delay the next batch. It replaces the work of an earlier call in that batch.
func (d *Driver) RunAfterBatch(work func()) { d.followingWork = work }

// finishReading follows a reader's call of the mailbox, which returned isOwner.
func (d *Driver) finishReading(isOwner bool) {
	if isOwner {
		d.runBatch()
	}
	d.mailbox.waitForSpace()
}

// runBatch processes the mailbox once. The caller owns the loop, and no longer does afterwards.
func (d *Driver) runBatch() {
	startTime, events := d.GetTime(), d.mailbox.takeEvents(d.spareEvents)
	for index := 0; index < len(events) && !d.isStopped.Load(); index++ {
		if next := &events[index]; next.callback != nil {
			next.callback()
		} else {
			d.deliverMessage(next)
		}
	}
	clear(events)
	d.spareEvents = events[:0]
	deadline := time.Duration(math.MaxInt64)
	if !d.isStopped.Load() {
		if next, hasDeadline := d.Loop.FinishBatch(); hasDeadline {
			deadline = next
		}
		d.flushLinks()
	}
	d.Statistics.BatchCount.Add(1)

	tickInterval := d.Loop.GetTickInterval()
	// A timer that fires too early costs one empty batch, so it is only ever moved forward.
	if tickInterval == 0 && (d.timerDeadline == 0 || deadline < d.timerDeadline) {
		d.timerDeadline = deadline
		d.timer.Reset(deadline - d.GetTime())
	}
	startsPolling := tickInterval > 0 && !d.isPolled
	d.isPolled = tickInterval > 0
	followingWork := d.followingWork
	d.followingWork = nil
	if !d.mailbox.releaseLoop(tickInterval, deadline, d.GetTime()-startTime) {
		d.wake <- struct{}{}
	}
	if startsPolling {
		d.receiver.interrupt()
	}
	if followingWork != nil {
		followingWork()
	}
}

type job struct{ work, done func() }

// RunInBackground implements eventloop.Driver. Concurrency is unbounded, so that work which
// blocks never delays other work; callers bound their own.
func (d *Driver) RunInBackground(work, done func()) {
	select {
	case d.jobs <- job{work, done}:
	default:
		go d.runWorker(job{work, done})
	}
}

// runWorker outlives its first job so that later ones reuse its grown stack.
func (d *Driver) runWorker(next job) {
	for {
		next.work()
		if next.done != nil && d.mailbox.addEvents(0, event{callback: next.done}) {
			d.runBatch()
		}
		if next = (job{}); d.idleWorkerCount.Add(1) <= maxIdleWorkerCount {
			select {
			case next = <-d.jobs:
			case <-d.ctx.Done():
			}
		}
		if d.idleWorkerCount.Add(-1); next.work == nil {
			return
		}
	}
}

// logWarning logs at most once a second, since peers retry much more often.
func (d *Driver) logWarning(message string, attributes ...any) {
	now, last := int64(d.GetTime()), d.lastWarningTime.Load()
	if (last == 0 || now-last > int64(time.Second)) && !d.isStopped.Load() && d.lastWarningTime.CompareAndSwap(last, now) {
		d.options.Logger.Warn(message, attributes...)
	}
}
