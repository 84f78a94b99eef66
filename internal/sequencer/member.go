package sequencer

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
)

const catalogRetryDelay = 20 * time.Millisecond

// Catalog commits the sequencer's durable state. Each method returns after the local cluster.View
// includes the change. After an error the change may or may not be committed.
type Catalog interface {
	// StartMember returns the member's initial counter. It fails unless epoch is open.
	StartMember(task *eventloop.Task, epoch uint64, member cluster.SequencerMember) (domain.Revision, error)
	// RaiseCeiling moves the ceiling far above counter, and removes the gaps. It fails unless epoch is open.
	// If the local view lacked a higher ceiling, it may only update the view, so the caller must check its ceiling again.
	RaiseCeiling(task *eventloop.Task, epoch uint64, counter domain.Revision, keepsInitialGap bool) error
	// SealEpoch makes all later starts and raises of epoch fail.
	SealEpoch(task *eventloop.Task, epoch uint64) error
	// OpenEpoch starts the successor of the sealed epoch previous, above its ceiling.
	OpenEpoch(task *eventloop.Task, previous uint64) error
}

// Disk is the identity of the node's data directory, whose lock the process holds.
type Disk interface {
	// GetDisk returns zero while the identity is unverified.
	GetDisk() domain.DiskID
	AddDiskListener(listener func())
}

// Member serves allocations whenever the current epoch names its node and disk.
type Member struct {
	loop    *eventloop.Loop
	view    *cluster.View
	catalog Catalog
	disk    Disk
	wakeup  eventloop.Signal

	// epoch is the newest epoch in which this process has started. The next six fields belong to it.
	epoch       uint64
	boundDisk   domain.DiskID
	index       domain.Revision
	incarnation incarnation
	// counter never decreases and never exceeds ceiling, which is committed in the catalog.
	counter domain.Revision
	ceiling domain.Revision
	// bounds is nil unless the epoch has bounds.
	bounds *boundTable
	// headroom is what the member keeps below the ceiling beyond one step, for a catalog without a leader. A start
	// or a new epoch skips those revisions, so it is a quarter of what the member has issued since the last skip.
	headroom domain.Revision
	// isNearGap is true from a request close to cluster.Sequencer.Gap until a raise has removed that.
	isNearGap bool
	// isNearRestartGap is the same for cluster.Sequencer.RestartGaps.
	isNearRestartGap bool
	// stoppedEpoch is the newest epoch in which this process must not answer, or start.
	stoppedEpoch uint64

	// terms holds the highest term that each shard's leaders have claimed.
	terms       map[domain.ShardID]uint64
	shardBounds shardBoundTable

	load loadMeter
}

// StartMember makes the node take part in every epoch that names it.
func StartMember(loop *eventloop.Loop, view *cluster.View, catalog Catalog, disk Disk) *Member {
	m := &Member{loop: loop, view: view, catalog: catalog, disk: disk, terms: map[domain.ShardID]uint64{}}
	eventloop.Handle(loop, m.handleAllocate)
	eventloop.Handle(loop, m.handleStop)
	view.AddListener(func(*cluster.State) {
		m.updateCeiling()
		m.wakeup.Broadcast()
	})
	disk.AddDiskListener(m.wakeup.Broadcast)
	loop.StartTask(m.maintainMembership)
	return m
}

// IsServing reports whether the member answers allocations.
func (m *Member) IsServing() bool { return m.epoch > m.stoppedEpoch }

func (m *Member) updateCeiling() {
	switch state := &m.view.GetState().Sequencer; {
	case state.Epoch == m.epoch:
		m.ceiling, m.isNearGap = state.Ceiling, m.isNearGap && state.Gap.End > 0
		m.isNearRestartGap = m.isNearRestartGap && len(state.RestartGaps) > 0
	case state.Epoch > m.epoch:
		m.stoppedEpoch = max(m.stoppedEpoch, state.Epoch-1)
	}
}

func (m *Member) isNearCeiling() bool {
	return m.isNearGap || m.isNearRestartGap || m.ceiling-m.counter < m.headroom+m.view.GetState().GetCeilingStep()/2
}

func (m *Member) maintainMembership(task *eventloop.Task) {
	for {
		state := &m.view.GetState().Sequencer
		identity := cluster.SequencerMember{Node: m.loop.ID, Disk: m.disk.GetDisk()}
		index := slices.IndexFunc(state.Members, identity.HasSameIdentity)
		isOpen := !state.IsSealed && state.Epoch > m.stoppedEpoch
		var err error
		switch {
		case isOpen && state.Epoch > m.epoch && index >= 0:
			var counter domain.Revision
			if counter, err = m.catalog.StartMember(task, state.Epoch, identity); err == nil {
				m.epoch, m.boundDisk, m.index = state.Epoch, identity.Disk, domain.Revision(index)
				// The catalog gives no two starts of one member index the same counter.
				m.counter, m.ceiling, m.incarnation = counter, counter, incarnation(counter+1)
				m.headroom = 0
				m.updateCeiling()
				if state.HasBounds {
					// The first counter is at or above every bound of an earlier process or epoch.
					m.bounds = &boundTable{sets: make([]boundSet, m.loop.Tuning.Sequencer.BoundSetCount), minBound: counter}
					if failpoint.IsEnabled("member-starts-with-empty-bounds") {
						m.bounds.minBound = 0
					}
				}
				m.loop.Logger.Info("sequencer member started", "epoch", m.epoch, "counter", counter)
			}
		case isOpen && state.Epoch == m.epoch && m.isNearCeiling():
			err = m.catalog.RaiseCeiling(task, m.epoch, m.counter+m.headroom, m.isNearRestartGap && !m.isNearGap)
		default:
			m.wakeup.Wait(task, time.Minute)
		}
		if err != nil {
			m.loop.Logger.Debug("sequencer member will retry a catalog command", "epoch", state.Epoch, "error", err)
			task.Sleep(catalogRetryDelay)
		}
	}
}

func (m *Member) handleAllocate(caller eventloop.Caller, request *allocateRequest) {
	if !m.canServe(request) || !m.reserveValues(request.Floor, request.Count) {
		m.loop.NotifyCaller(caller, buildRefusal(m.view.GetState()))
		return
	}
	reply := &allocateReply{Epoch: m.epoch, Allocation: request.Allocation, Count: request.Count, Counter: m.counter, SendTime: request.SendTime}
	if m.bounds != nil {
		for _, key := range request.WrittenKeys {
			m.bounds.raiseBound(key, request.Floor)
		}
		m.bounds.minBound = max(m.bounds.minBound, request.MinBound)
		if request.Count > 0 {
			m.shardBounds.raiseBounds(request.Claims, request.Floor)
		}
		reply.Bounds = m.shardBounds.appendBounds(m.bounds.listBounds(request.ReadKeys), request.ReadTypes, m.bounds.minBound)
	}
	m.load.addOperations(m.loop.GetTime(), caller.Node, request.Count+int64(len(request.ReadKeys)))
	reply.setLoad(m.load.last)
	reply.CompactRevision = m.view.GetState().CompactRevision
	if m.recordClaims(request.Claims) {
		reply.Attester = m.incarnation
	}
	m.loop.NotifyCaller(caller, reply)
}

// buildRefusal names no members after a recovery. A client then learns of an epoch only from a view, which
// includes every recovery that preceded the epoch; see cluster.Recovery.
func buildRefusal(state *cluster.State) *allocateRefusal {
	if len(state.Recoveries) > 0 && !failpoint.IsEnabled("refusal-names-members-after-recovery") {
		return &allocateRefusal{Epoch: state.Sequencer.Epoch}
	}
	return &allocateRefusal{Epoch: state.Sequencer.Epoch, Members: listMemberNodes(state.Sequencer.Members)}
}

func (m *Member) canServe(request *allocateRequest) bool {
	return request.Epoch == m.epoch && m.IsServing() && request.MinBound <= m.ceiling
}

// reserveValues advances the counter, and returns false if that would exceed the ceiling or enter the gap.
func (m *Member) reserveValues(floor domain.Revision, count int64) bool {
	if floor > m.ceiling || count < 0 || count > int64(cluster.CeilingStep) {
		return false
	}
	if floor-m.counter > m.headroom+m.view.GetState().GetCeilingStep()/4 {
		m.headroom = 0
	}
	size := domain.Revision(count) * stride
	m.headroom = min(max(m.headroom+size/4, size), cluster.CeilingStep-m.view.GetState().GetCeilingStep())
	start := max(m.counter, floor)
	last := start
	if count > 0 {
		// No revision directly follows a completed one, so a watch resumed from one always starts
		// below the next. Whether it expires then does not depend on which member was chosen.
		first := last + 2 + (m.index-last-2)&(stride-1)
		last = first + domain.Revision(count-1)*stride
	}
	if gap := m.view.GetState().Sequencer.Gap; gap.Overlaps(start, 2*last) {
		m.isNearGap = true
		if m.wakeup.Broadcast(); gap.Overlaps(start, last) {
			return false
		}
	}
	if gap := m.view.GetState().Sequencer.FindRestartGap(start); gap.Overlaps(start, last+cluster.InitialGapStart/2) {
		m.isNearRestartGap = true
		if m.wakeup.Broadcast(); gap.Overlaps(start, last) {
			return false
		}
	}
	if m.counter = start; last <= m.ceiling {
		m.counter = last
	}
	if m.isNearCeiling() {
		m.wakeup.Broadcast()
	}
	return m.counter == last
}

// handleStop confirms only for the member's own disk. Its lock proves that no other process runs
// the member, and the seal keeps later processes from starting it.
func (m *Member) handleStop(caller eventloop.Caller, request *stopRequest) {
	isMember := request.Disk == m.disk.GetDisk() || (request.Epoch == m.epoch && request.Disk == m.boundDisk)
	m.stoppedEpoch = max(m.stoppedEpoch, request.Epoch)
	m.loop.Reply(caller, &stopReply{IsStopped: isMember})
}
