// Package eventloop runs a node's protocol logic as callbacks on one logical thread.
//
// Protocol code has no goroutines, locks, clocks or sockets of its own. It uses a Loop for time,
// randomness, messages and background work, so that a Driver can run it either on a real machine
// or inside a seeded simulation. To stay deterministic, it must not let map iteration order affect
// its behaviour.
//
// Unless stated otherwise, nothing in this package is safe for concurrent use.
package eventloop

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/tuning"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Driver connects a Loop to real or simulated time, network and threads.
type Driver interface {
	// GetTime returns monotonic time since an arbitrary origin.
	GetTime() time.Duration
	// GetWallTime returns the machine's clock, which may be wrong or step in either direction. No protocol may depend on it.
	GetWallTime() time.Time
	// Send encodes envelope in the loop's active version before it returns, unless it is a wire.Page, and never blocks.
	// Messages may be lost, delayed, reordered or duplicated. The recipient may be the node itself.
	Send(to domain.NodeID, envelope wire.Envelope)
	// GetUnsentBytes returns the size of the messages to a node that wait in this process, except bulk ones.
	GetUnsentBytes(to domain.NodeID) int
	// RunInBackground runs work off the loop, and then done on the loop.
	RunInBackground(work, done func())
	// Halt stops the node after an unrecoverable error. No later message leaves it.
	Halt(err error)
}

// Loop is the environment of one node's protocol logic.
type Loop struct {
	Driver
	ActiveVersion
	Membership
	// ID is the node's identity.
	ID domain.NodeID
	// Random is the only source of randomness. Its seed differs for every process start.
	Random *rand.Rand
	Logger *slog.Logger
	// Tuning holds the thresholds of all components. A driver may replace it before any of them exists.
	Tuning tuning.Values
	// ValueVerifier follows the catalog's ChecksumRevision. It is safe on any goroutine.
	ValueVerifier payload.Verifier

	timers              timerHeap
	timerSerial         uint64
	deferred            []func()
	tick                tickState
	handlers            [256]func(Caller, wire.Message)
	calls               callTable
	peers, unusedPeers  map[domain.NodeID]*Peer
	callTimer           *Timer
	disconnectListeners []func(domain.NodeID)
	tasks               map[*Task]struct{}
}

// New returns a loop for the node id.
func New(id domain.NodeID, driver Driver, random *rand.Rand, logger *slog.Logger) *Loop {
	return &Loop{
		Driver: driver, ID: id, Random: random, Logger: logger, Tuning: tuning.NewDefault(),
		tasks: map[*Task]struct{}{}, peers: map[domain.NodeID]*Peer{}, unusedPeers: map[domain.NodeID]*Peer{},
		// A random origin keeps replies to an earlier process from matching new calls.
		calls: callTable{lastSerial: random.Uint64() >> (slotBits + 1)},
	}
}

// Defer runs callback after the current batch of events and before its messages are flushed.
// It is the means to combine the work of many events.
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// NewTrigger returns a function that defers callback unless that is already pending.
func (l *Loop) NewTrigger(callback func()) func() { return newTrigger(callback, l.Defer) }

func newTrigger(callback func(), schedule func(run func())) func() {
	isPending := false
	run := func() {
		isPending = false
		callback()
	}
	return func() {
		if !isPending {
			isPending = true
			schedule(run)
		}
	}
}

// FinishBatch runs the expired timers and the deferred callbacks. A driver calls it after each
// batch of events, and again at the returned deadline if hasDeadline is true.
func (l *Loop) FinishBatch() (deadline time.Duration, hasDeadline bool) {
	l.runExpiredTimers()
	for index := 0; index < len(l.deferred); index++ {
		l.deferred[index]()
	}
	clear(l.deferred)
	l.deferred = l.deferred[:0]
	l.tick.finishBatch()
	if len(l.timers) == 0 {
		return 0, false
	}
	return l.timers[0].deadline, true
}

// Close unwinds all suspended tasks. A driver calls it last.
func (l *Loop) Close() {
	for task := range l.tasks {
		task.Cancel()
	}
}
