package world

import (
	"math/rand/v2"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// Node is one simulated process. It implements eventloop.Driver.
type Node struct {
	// UnsentBytes is the result of GetUnsentBytes for every peer.
	UnsentBytes int
	Loop        *eventloop.Loop
	// HaltError is the argument of Halt, if the node stopped itself.
	HaltError error
	// OnHalt, if set, receives HaltError.
	OnHalt func(error)
	// Each piece of background work waits for MinDiskDelay, and then for up to MaxDiskDelay more.
	MinDiskDelay, MaxDiskDelay time.Duration
	// WorkStallRate is the probability that a piece of background work waits for ResumeWork before it
	// starts, and ResultStallRate that it does so between its effect on the disk and its callback.
	WorkStallRate, ResultStallRate float64

	world       *World
	origin      time.Duration
	isDown      bool
	isDetached  bool
	isBatching  bool // the end of the current batch is scheduled
	pausedUntil time.Duration
	wakeTime    time.Duration // earliest scheduled FinishBatch for timers, or zero
	// stalledSteps holds the work and the callbacks that wait for ResumeWork.
	stalledSteps []func()
}

// StartNode starts a process with the given ID, after crashing any earlier one that is not
// detached. Set up its components inside Run.
func (w *World) StartNode(id domain.NodeID) *Node {
	if previous := w.nodes[id]; previous != nil && !previous.isDetached {
		previous.Crash()
	}
	node := &Node{world: w, origin: w.now}
	node.Loop = eventloop.New(id, node, rand.New(rand.NewPCG(w.Random.Uint64(), 0)), w.Logger.With("node", id))
	node.Loop.RaiseActiveVersion(w.InitialVersion)
	w.nodes[id] = node
	return node
}

// Run runs callback on the node's loop: now, or after a pause, or never if the node is down.
// It must not be called from inside a callback of the same node.
func (n *Node) Run(callback func()) {
	if n.isDown {
		return
	}
	w := n.world
	if n.pausedUntil > w.now {
		w.Schedule(n.pausedUntil-w.now, func() { n.Run(callback) })
		return
	}
	if callback(); n.isBatching {
		return
	}
	if w.BatchRate == 0 || w.Random.Float64() >= w.BatchRate {
		n.finishBatch()
		return
	}
	n.isBatching = true
	w.Schedule(w.DrawDuration(0, w.MaxLatency), func() {
		n.isBatching = false
		n.Run(func() {})
	})
}

func (n *Node) finishBatch() {
	w := n.world
	deadline, hasDeadline := n.Loop.FinishBatch()
	if wakeTime := max(deadline+n.origin, w.now); hasDeadline && (n.wakeTime == 0 || wakeTime < n.wakeTime) {
		n.wakeTime = wakeTime
		w.Schedule(wakeTime-w.now, func() {
			if n.wakeTime == wakeTime {
				n.wakeTime = 0
				n.Run(func() {})
			}
		})
	}
}

// Crash stops the node. Its pending background work never runs.
func (n *Node) Crash() {
	n.isDown = true
	n.Loop.Close()
}

// Detach makes the node look crashed to all others, and ends any pause or stall. Its timers and background
// work continue until Crash, so that it can release its resources.
func (n *Node) Detach() {
	n.isDetached, n.pausedUntil, n.MaxDiskDelay = true, 0, 0
	n.ResumeWork()
}

// ResumeWork continues all stalled background work, and resets the stall rates.
func (n *Node) ResumeWork() {
	for _, step := range n.stalledSteps {
		n.scheduleStep(step, 0, 0, n.world.MaxBackgroundTime)
	}
	n.stalledSteps, n.WorkStallRate, n.ResultStallRate = nil, 0, 0
}

// ResumeDetached continues a halted node as if it had been detached instead.
func (n *Node) ResumeDetached() {
	n.isDown = false
	n.Detach()
}

// IsDown reports whether the node has crashed or halted.
func (n *Node) IsDown() bool { return n.isDown }

// Pause freezes the node for duration.
func (n *Node) Pause(duration time.Duration) { n.pausedUntil = n.world.now + duration }

// GetTime implements eventloop.Driver.
func (n *Node) GetTime() time.Duration { return n.world.now - n.origin }

// GetWallTime implements eventloop.Driver.
func (n *Node) GetWallTime() time.Time { return n.world.GetWallTime() }

// Send implements eventloop.Driver.
func (n *Node) Send(to domain.NodeID, envelope wire.Envelope) {
	if !n.isDown && !n.isDetached {
		n.world.transmit(n, to, envelope)
	}
}

// RunInBackground implements eventloop.Driver.
func (n *Node) RunInBackground(work, done func()) {
	n.scheduleStep(func() {
		work()
		n.scheduleStep(done, n.ResultStallRate, 0, n.world.MaxBackgroundTime)
	}, n.WorkStallRate, n.MinDiskDelay, n.world.MaxBackgroundTime+n.MaxDiskDelay)
}

func (n *Node) scheduleStep(step func(), stallRate float64, fixedDelay, maxDelay time.Duration) {
	if w := n.world; stallRate > 0 && !n.isDetached && w.Random.Float64() < stallRate {
		n.stalledSteps = append(n.stalledSteps, step)
	} else {
		w.Schedule(fixedDelay+w.DrawDuration(0, maxDelay), func() { n.Run(step) })
	}
}

// Halt implements eventloop.Driver.
func (n *Node) Halt(err error) {
	if !n.isDown && n.HaltError == nil {
		n.isDown, n.HaltError = true, err
		if n.OnHalt != nil {
			n.OnHalt(err)
		}
	}
}

// GetUnsentBytes implements eventloop.Driver. A simulated message leaves its node at once.
func (n *Node) GetUnsentBytes(domain.NodeID) int { return n.UnsentBytes }
