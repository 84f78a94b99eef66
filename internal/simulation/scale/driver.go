package scale

import (
	"context"
	"fmt"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/net/transport"
	"github.com/rovana-cloud/kshard/internal/server/node"
	"github.com/rovana-cloud/kshard/internal/simulation/world"
)

const (
	// sendCost and receiveCost are the loop's time for one write and one read of a socket; see journal/tick.md.
	sendCost    = 12 * time.Microsecond
	receiveCost = 7 * time.Microsecond
	// handoffCost is the loop's time to wake another thread, and postponeCost that to pass it one packet.
	handoffCost  = 10 * time.Microsecond
	postponeCost = 300 * time.Nanosecond
	// redialInterval is the time between two failed dials of a dead peer.
	redialInterval   = 75 * time.Millisecond
	pollsPerTick     = 8
	frameHeaderBytes = 4
)

type processState int

const (
	// stateStarting refuses connections, and has no node yet.
	stateStarting processState = iota
	stateRunning
	// stateKilled refuses connections.
	stateKilled
	// stateSilent drops all packets, as a machine without power or network does.
	stateSilent
	// stateClosing runs the loop without a network, so that the node can close its files.
	stateClosing
)

// link holds the frames that wait for the next packet to peer.
type link struct {
	peer    domain.NodeID
	frames  [][]byte
	dueTick uint64
	// dueKind is that of the first message with dueTick, to which the packet is attributed.
	dueKind wire.Kind
	// lastArrivalTime keeps the packets in order.
	lastArrivalTime time.Duration
}

// process is one start of a node. It implements eventloop.Driver and eventloop.TickSource with the
// batching and deferral of package transport. Polls stand for its limit on wake-ups, and overstate a quiet node's latency.
type process struct {
	cluster    *Cluster
	record     cluster.Node
	fs         *vfs.MemFS
	bootRecord world.BootRecord
	loop       *eventloop.Loop
	node       *node.Node
	state      processState
	counters   counters
	// profileLabels lets a CPU profile select the batches of one role.
	profileLabels context.Context

	// suspendedWork is the background work of a stopped process, which its Close waits for.
	events, suspendedWork []func()
	// requests are those of clients, which wait in their sockets while isPaced is true.
	requests   []func()
	isPaced    bool
	links      map[domain.NodeID]*link
	dirtyLinks []*link
	// wakeTime is the start of the next scheduled batch, or zero. busyTime is the end of the last one.
	wakeTime, busyTime time.Duration
	// writerBusyTime is the end of the parallel writes, for which the model has one thread.
	writerBusyTime time.Duration
	// networkBusyTime is the end of the queued work of Options.PacketCost.
	networkBusyTime time.Duration
	pauses          pauseSchedule
	// unchargedReadCount is the number of packets that the current batch has received.
	unchargedReadCount int
}

func (p *process) GetTime() time.Duration         { return p.cluster.world.GetTime() }
func (p *process) GetWallTime() time.Time         { return p.cluster.world.GetWallTime() }
func (*process) GetUnsentBytes(domain.NodeID) int { return 0 }
func (p *process) SetPaced(isPaced bool)          { p.isPaced = isPaced }

func (p *process) Halt(err error) {
	p.state = stateKilled
	p.cluster.recordError(fmt.Errorf("node %d halted: %w", p.record.ID, err))
}

func (p *process) CollectRequests(done func()) {
	requests := p.requests
	p.requests = nil
	for _, request := range requests {
		request()
	}
	done()
}

func (p *process) RunInBackground(work, done func()) {
	w, delay := p.cluster.world, p.cluster.options.DiskDelay
	w.Schedule(w.DrawDuration(delay/2, delay*3/2), func() {
		if !p.isLoopRunning() {
			p.suspendedWork = append(p.suspendedWork, func() { p.RunInBackground(work, done) })
		} else if work(); done != nil {
			p.postEvent(done)
		}
	})
}

func (p *process) isLoopRunning() bool { return p.state == stateRunning || p.state == stateClosing }

func (p *process) startClosing() {
	p.state, p.wakeTime = stateClosing, 0
	for _, resume := range p.suspendedWork {
		resume()
	}
}

func (p *process) Send(to domain.NodeID, envelope wire.Envelope) {
	encoded, err := codec.AppendInVersion(p.cluster.encodingBuffer[:0], p.loop.GetActiveVersion(), &envelope)
	if err != nil {
		p.Halt(fmt.Errorf("send %T: %w", envelope.Message, err))
		return
	}
	p.cluster.encodingBuffer = encoded
	p.cluster.countMessage(p, envelope.Message, len(encoded)+frameHeaderBytes)
	l := p.links[to]
	if l == nil {
		l = &link{peer: to}
		p.links[to] = l
	}
	dueTick := p.loop.GetTickCount()
	if deferrable, ok := envelope.Message.(wire.DeferrableMessage); ok && to != p.record.ID {
		dueTick += uint64(deferrable.GetDeferral())
	}
	if len(l.frames) == 0 {
		p.dirtyLinks = append(p.dirtyLinks, l)
	}
	if len(l.frames) == 0 || dueTick < l.dueTick {
		l.dueTick, l.dueKind = dueTick, envelope.Message.GetKind()
	}
	l.frames = append(l.frames, slices.Clone(encoded))
}

func (p *process) postEvent(event func()) {
	if p.isLoopRunning() {
		p.events = append(p.events, event)
		p.scheduleBatch(p.GetTime())
	}
}

func (p *process) scheduleBatch(wakeTime time.Duration) {
	if interval := p.loop.GetTickInterval() / pollsPerTick; interval > 0 {
		wakeTime = (wakeTime + interval - 1).Truncate(interval)
	}
	if wakeTime = max(wakeTime, p.busyTime, p.GetTime(), 1); p.wakeTime == 0 || wakeTime < p.wakeTime {
		p.wakeTime = wakeTime
		p.cluster.world.Schedule(wakeTime-p.GetTime(), func() {
			if p.wakeTime != wakeTime || !p.isLoopRunning() {
				return
			}
			if resumeTime := p.pauses.findResumeTime(wakeTime); resumeTime > wakeTime {
				p.wakeTime, p.busyTime = 0, resumeTime
				p.scheduleBatch(resumeTime)
			} else {
				p.runBatch()
			}
		})
	}
}

func (p *process) runBatch() {
	pprof.SetGoroutineLabels(p.profileLabels)
	defer pprof.SetGoroutineLabels(context.Background())
	startTime, events := time.Now(), p.events
	p.events, p.busyTime = nil, p.GetTime()+time.Microsecond
	for _, event := range events {
		event()
	}
	deadline, hasDeadline := p.loop.FinishBatch()
	elapsed := time.Since(startTime)
	p.chargeReads()
	p.counters.maxBatchDuration = max(p.counters.maxBatchDuration, elapsed)
	if p.counters.protocolDuration += elapsed; p.cluster.options.ChargesCoordinators && p.record.HasRole(cluster.RoleCoordinator) {
		p.busyTime += elapsed
	}
	isPaced, tickCount := p.loop.GetTickInterval() > 0, p.loop.GetTickCount()
	isParallel := p.usesParallelIO(len(p.dirtyLinks))
	if isParallel {
		p.chargeSocketCall(handoffCost + postponeCost*time.Duration(len(p.dirtyLinks)))
	}
	p.dirtyLinks = slices.DeleteFunc(p.dirtyLinks, func(l *link) bool {
		isDue := !isPaced || l.dueTick <= tickCount
		if isDue {
			p.flushLink(l, isParallel)
		}
		return isDue
	})
	if p.wakeTime = 0; len(p.events) > 0 {
		p.scheduleBatch(p.GetTime())
	} else if hasDeadline {
		p.scheduleBatch(deadline)
	}
}

func (p *process) chargeSocketCall(cost time.Duration) {
	p.busyTime += cost
	p.counters.socketDuration += cost
}

func (p *process) usesParallelIO(packetCount int) bool {
	return packetCount >= transport.MinParallelPacketCount && p.record.HasRole(cluster.RoleCoordinator)
}

// chargeReads delays the batch by its reads even if they are parallel, although the receiver may have made some during the previous batch.
func (p *process) chargeReads() {
	cost := receiveCost * time.Duration(p.unchargedReadCount)
	if p.usesParallelIO(p.unchargedReadCount) {
		p.busyTime, p.counters.readerDuration, cost = p.busyTime+cost, p.counters.readerDuration+cost, handoffCost
	}
	p.chargeSocketCall(cost)
	p.unchargedReadCount = 0
}

// chargeWrite returns the time at which the packet leaves.
func (p *process) chargeWrite(isParallel bool) time.Duration {
	if !isParallel {
		p.chargeSocketCall(sendCost)
		return p.busyTime
	}
	p.writerBusyTime = max(p.writerBusyTime, p.busyTime) + sendCost
	p.counters.writerDuration += sendCost
	return p.writerBusyTime
}

func (p *process) flushLink(l *link, isParallel bool) {
	w := p.cluster.world
	frames, recipient, clusterID := l.frames, p.cluster.processes[l.peer-1], p.loop.GetClusterID()
	l.frames = nil
	deliver := func() { recipient.receivePacket(p, clusterID, frames) }
	switch {
	case p.state != stateRunning:
	case recipient == p:
		p.events = append(p.events, deliver)
	case recipient.state == stateKilled || recipient.state == stateStarting:
		if l.lastArrivalTime <= p.GetTime() {
			l.lastArrivalTime = p.GetTime() + redialInterval
			w.Schedule(redialInterval, func() { p.postEvent(func() { p.loop.DeliverDisconnect(l.peer) }) })
		}
	default:
		p.counters.countPacket(l.peer, l.dueKind)
		l.lastArrivalTime = max(l.lastArrivalTime, p.chargeNetwork(p.chargeWrite(isParallel))+p.cluster.drawLinkDelay())
		w.Schedule(l.lastArrivalTime-p.GetTime(), func() {
			if delay := recipient.chargeNetwork(w.GetTime()) - w.GetTime(); delay > 0 {
				w.Schedule(delay, func() { recipient.postEvent(deliver) })
			} else {
				recipient.postEvent(deliver)
			}
		})
	}
}

// chargeNetwork returns the time at which a packet from readyTime has passed the network thread.
func (p *process) chargeNetwork(readyTime time.Duration) time.Duration {
	cost := p.cluster.options.PacketCost
	if cost == 0 {
		return readyTime
	}
	p.networkBusyTime = max(p.networkBusyTime, p.GetTime()) + cost
	return max(p.networkBusyTime, readyTime)
}

func (p *process) receivePacket(sender *process, clusterID uint64, frames [][]byte) {
	if sender != p {
		p.unchargedReadCount++
	}
	for _, frame := range frames {
		var envelope wire.Envelope
		if err := codec.Decode(frame, &envelope); err != nil {
			p.Halt(fmt.Errorf("decode a frame of node %d: %w", sender.record.ID, err))
			return
		}
		if !p.loop.DeliverFromCluster(sender.record.ID, clusterID, envelope) {
			p.cluster.world.Schedule(p.cluster.options.RoundTrip, func() {
				sender.postEvent(func() {
					sender.loop.ReportPeerCluster(p.record.ID, p.loop.GetClusterID())
					sender.loop.DeliverDisconnect(p.record.ID)
				})
			})
			return
		}
	}
}
