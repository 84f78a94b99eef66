// Package world runs many event loops on one goroutine, over simulated time and a simulated
// network. A seed determines every delay and every lost message.
// A World owns its nodes, its clock and the messages in flight. Only the goroutine that runs it may touch them.
package world

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Conditions describe the network and the background threads. They may change at any time.
type Conditions struct {
	// MinLatency and MaxLatency bound the one-way delay of a message.
	MinLatency, MaxLatency time.Duration
	// LossRate and DuplicationRate are probabilities for each message.
	LossRate, DuplicationRate float64
	// DelayRate is the probability that a message takes up to MaxDelay longer, so that later
	// messages overtake it. Other messages of one link stay in order.
	DelayRate float64
	MaxDelay  time.Duration
	// MaxBackgroundTime bounds the delay before background work, and again after it.
	MaxBackgroundTime time.Duration
	// BatchRate is the probability that a node finishes its batch up to MaxLatency after an event
	// instead of immediately, so that further events join the batch.
	BatchRate float64
}

// World is a simulated cluster. It is not safe for concurrent use.
type World struct {
	Conditions
	// InitialVersion is the format version that nodes know to be active when they start. A real node starts
	// with zero. The default, codec.MaxVersion, suits tests that run no catalog.
	InitialVersion codec.Version
	Random         *rand.Rand
	// Logger receives the logs of nodes started later. The default discards them.
	Logger *slog.Logger
	// Filter, if set, drops each message for which it returns false.
	Filter func(from, to domain.NodeID, message wire.Message) bool
	// AlterMessage, if set, may modify the encoding of each message that is sent.
	AlterMessage func(message wire.Message, data []byte)
	// GetExtraDelay, if set, returns a further delay for each message that passed Filter. Later
	// messages overtake one whose result is positive.
	GetExtraDelay func(from, to domain.NodeID, message wire.Message) time.Duration

	now          time.Duration
	events       eventQueue
	eventSerial  uint64
	nodes        map[domain.NodeID]*Node
	lastArrivals map[[2]domain.NodeID]time.Duration
	// encodingBuffer is reused, so that each message allocates its encoding once.
	encodingBuffer []byte
}

// New returns a world with a reliable network of about 0.3 ms latency.
func New(seed uint64) *World {
	return &World{
		Conditions: Conditions{
			MinLatency: 100 * time.Microsecond, MaxLatency: 500 * time.Microsecond,
			MaxBackgroundTime: 500 * time.Microsecond,
		},
		InitialVersion: codec.MaxVersion, Random: rand.New(rand.NewPCG(seed, 0)), Logger: slog.New(slog.DiscardHandler),
		nodes: map[domain.NodeID]*Node{}, lastArrivals: map[[2]domain.NodeID]time.Duration{},
	}
}

// GetTime returns the simulated time.
func (w *World) GetTime() time.Duration { return w.now }

// GetWallTime returns the time of a correct wall clock.
func (w *World) GetWallTime() time.Time {
	return time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).Add(w.now)
}

// Schedule runs action after delay, outside any node.
func (w *World) Schedule(delay time.Duration, action func()) {
	w.eventSerial++
	w.events.pushEvent(event{time: w.now + delay, serial: w.eventSerial, action: action})
}

// RunUntil processes events until condition holds, and returns false if timeout passes first.
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := w.now + timeout
	for !condition() {
		if len(w.events) == 0 || w.events[0].time > deadline {
			w.now = deadline
			return false
		}
		next := w.events.popEvent()
		w.now = next.time
		next.action()
	}
	return true
}

// RunFor processes events for duration.
func (w *World) RunFor(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// DrawDuration returns a uniform random duration in [low, high].
func (w *World) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Random.Int64N(int64(high-low)+1))
}

// Close crashes every node, which releases the goroutines of their tasks.
func (w *World) Close() {
	for _, node := range w.nodes {
		node.Crash()
	}
}

func (w *World) transmit(from *Node, to domain.NodeID, envelope wire.Envelope) {
	// A fault that selects messages by their content applies to each hop of a relayed one.
	id, message := from.Loop.ID, eventloop.UnwrapMessage(envelope.Message)
	if id != to && (w.Random.Float64() < w.LossRate || (w.Filter != nil && !w.Filter(id, to, message))) {
		return
	}
	var err error
	if w.encodingBuffer, err = codec.AppendInVersion(w.encodingBuffer[:0], from.Loop.GetActiveVersion(), &envelope); err != nil {
		from.Halt(fmt.Errorf("send %T: %w", envelope.Message, err))
		return
	}
	data := bytes.Clone(w.encodingBuffer)
	if w.AlterMessage != nil {
		w.AlterMessage(message, data)
	}
	clusterID := from.Loop.GetClusterID()
	deliver := func() {
		recipient := w.nodes[to]
		if recipient == nil || recipient.isDown || recipient.isDetached {
			from.Run(func() { from.Loop.DeliverDisconnectWithCause(to, eventloop.ConnectionRefused) })
			return
		}
		var received wire.Envelope
		if err := codec.Decode(data, &received); err != nil {
			panic(err)
		}
		recipient.Run(func() {
			if !recipient.Loop.DeliverFromCluster(id, clusterID, received) {
				w.reportRefusal(from, to, recipient.Loop.GetClusterID())
			}
		})
	}
	var extraDelay time.Duration
	if id != to && w.GetExtraDelay != nil {
		extraDelay = w.GetExtraDelay(id, to, message)
	}
	w.Schedule(w.drawLatency(id, to)+extraDelay, deliver)
	if w.Random.Float64() < w.DuplicationRate {
		w.Schedule(w.drawLatency(id, to)+extraDelay+w.DrawDuration(0, w.MaxDelay), deliver)
	}
}

// reportRefusal tells sender what a refused connection to peer would tell it.
func (w *World) reportRefusal(sender *Node, peer domain.NodeID, peerClusterID uint64) {
	w.Schedule(w.MaxLatency, func() {
		sender.Run(func() {
			if !sender.isDetached {
				sender.Loop.ReportPeerCluster(peer, peerClusterID)
			}
			sender.Loop.DeliverDisconnect(peer)
		})
	})
}

func (w *World) drawLatency(from, to domain.NodeID) time.Duration {
	latency := w.DrawDuration(w.MinLatency, w.MaxLatency)
	if w.Random.Float64() < w.DelayRate {
		return latency + w.DrawDuration(0, w.MaxDelay)
	}
	link := [2]domain.NodeID{from, to}
	arrival := max(w.lastArrivals[link], w.now+latency)
	w.lastArrivals[link] = arrival
	return arrival - w.now
}
