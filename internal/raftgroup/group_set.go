package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/raftgroup/catchup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/integrity"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rollback"
	"github.com/rovana-cloud/kshard/internal/raftgroup/snapshot"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const drainTimeout = 3 * time.Second

// Owner controls the disk on which a Set runs.
type Owner interface {
	// IsDiskVerified reports whether the groups may send and receive messages.
	IsDiskVerified() bool
	// HasDiskFailed is true from ReportDamage until the disk has been replaced.
	HasDiskFailed() bool
	// ReportDamage receives evidence that the shared log has lost writes.
	ReportDamage(err error)
	// WakeLifecycle requests the installation of rebuilt replicas, and the preservation of forked ones.
	WakeLifecycle()
	// StopReplacedReplicas runs in the event that has added a group.
	StopReplacedReplicas()
}

// SetOptions configure a Set. rafthost.Options describes the fields of the same names.
type SetOptions struct {
	Owner                  Owner
	RollbackState          *rollback.State
	Witness                *witness.Service
	NewMachine             func(group *Group, db *engine.DB, seed []byte) (Machine, error)
	ObserveMessage         func(*Group, *raftpb.Message)
	GetCoordinatorLatency  func() time.Duration
	SnapshotBytesPerSecond int64
	SnapshotChunkBytes     int
	ScrubInterval          time.Duration
}

// Set holds the running replicas of a node and the limits that they share, and routes messages to them.
type Set struct {
	loop    *eventloop.Loop
	store   *raftstore.Store
	options SetOptions
	owner   Owner
	witness *witness.Service

	fetcher        *snapshot.Fetcher
	rebuilder      *integrity.Rebuilder
	scrubber       *integrity.Scrubber
	relocator      relocator
	applyBudget    *raftstore.ApplyBudget
	catchUpWindows *catchup.Windows

	// groups is sorted by shard. Each change replaces the slice.
	groups     []*Group
	isDraining bool
}

// NewSet returns an empty set, which receives no message before RegisterHandlers.
func NewSet(loop *eventloop.Loop, store *raftstore.Store, options SetOptions) *Set {
	s := &Set{
		loop: loop, store: store, options: options, owner: options.Owner, witness: options.Witness,
		fetcher: snapshot.NewFetcher(loop, store, options.SnapshotBytesPerSecond), applyBudget: raftstore.NewApplyBudget(&loop.Tuning.Replication),
		catchUpWindows: catchup.NewWindows(loop),
	}
	s.rebuilder = integrity.NewRebuilder(loop, store, s.fetcher, integrityAdapter{s})
	s.scrubber = integrity.NewScrubber(loop, store, integrityAdapter{s}, options.ScrubInterval)
	s.relocator.set = s
	return s
}

// RegisterHandlers makes the set receive the messages of peers, gateways and the controller.
func (s *Set) RegisterHandlers() {
	s.registerPeerHandlers()
	s.registerAdminHandlers()
	s.loop.AddDisconnectListener(func(node domain.NodeID) {
		for _, group := range s.ListActiveGroups() {
			group.handleDisconnect(node)
		}
	})
}

// TickGroups must run every TickInterval.
func (s *Set) TickGroups() {
	for _, group := range s.ListActiveGroups() {
		group.handleTick()
	}
}

// RunMaintenance truncates the logs and compacts the databases. It requires a verified disk.
func (s *Set) RunMaintenance() {
	s.fetcher.ExpireShortages()
	for _, group := range s.groups {
		group.appender.storeCommitIndex()
		if group.isStopped || group.receiver.isInstalling {
			continue
		}
		if !s.relocator.isActive {
			group.truncator.truncateLog()
		}
		group.reclaimer.ReclaimSpace(group.database, group.applier.applyTime)
	}
	s.relocator.relocateEntries()
}

// GetRebuilder returns the rebuilder of the set's damaged replicas.
func (s *Set) GetRebuilder() *integrity.Rebuilder { return s.rebuilder }

// GetScrubber returns the scrubber of the set's replicas.
func (s *Set) GetScrubber() *integrity.Scrubber { return s.scrubber }

// FindOpenGroup is FindGroup, also while the disk is unverified.
func (s *Set) FindOpenGroup(shard domain.ShardID) *Group {
	if index, found := s.findGroupIndex(shard); found {
		return s.groups[index]
	}
	return nil
}

func (s *Set) findGroupIndex(shard domain.ShardID) (int, bool) {
	return slices.BinarySearchFunc(s.groups, shard, func(g *Group, shard domain.ShardID) int { return cmp.Compare(g.Shard, shard) })
}

// FindGroup returns the node's replica of shard, or nil if it has none or the disk is unverified.
func (s *Set) FindGroup(shard domain.ShardID) *Group {
	if index, found := s.findGroupIndex(shard); found && s.owner.IsDiskVerified() {
		return s.groups[index]
	}
	return nil
}

// ListGroups returns the node's replicas in shard order. The caller must not modify the slice.
func (s *Set) ListGroups() []*Group { return s.groups }

// ListActiveGroups is ListGroups, but empty while the disk is unverified.
func (s *Set) ListActiveGroups() []*Group {
	if !s.owner.IsDiskVerified() {
		return nil
	}
	return s.groups
}

// Drain flushes the databases, transfers every leadership, stops campaigning, and then calls done.
func (s *Set) Drain(done func()) {
	s.loop.StartTask(func(task *eventloop.Task) {
		defer done()
		s.flushBeforeStop(task)
		s.isDraining = true
		for deadline := s.loop.GetTime() + drainTimeout; s.loop.GetTime() < deadline; task.Sleep(5 * time.Millisecond) {
			isLeading := false
			for _, group := range s.ListActiveGroups() {
				isLeading = group.transferrer.drainLeadership() || isLeading
			}
			if !isLeading {
				return
			}
		}
	})
}

// StopReplica ends the group or the rebuild of shard.
func (s *Set) StopReplica(shard domain.ShardID, policy raftstore.Retention) {
	s.rebuilder.CancelRebuild(shard)
	if index, found := s.findGroupIndex(shard); found {
		group := s.groups[index]
		s.groups = slices.Delete(slices.Clone(s.groups), index, index+1)
		group.close(policy)
	}
}

// StopReplicaForDeletion is StopReplica, but first waits until a diverged database is safe from the deletion.
func (s *Set) StopReplicaForDeletion(task *eventloop.Task, shard domain.ShardID) {
	for s.StopDamagedGroups(); s.rebuilder.GetState(shard) == integrity.RebuildPreserving; {
		task.Sleep(time.Millisecond)
	}
	s.StopReplica(shard, raftstore.Retention{})
}

// AddGroup starts the replica of opened, or its rebuild if opened is damaged.
func (s *Set) AddGroup(opened *raftstore.Database) error {
	group, err := newGroup(s, opened)
	if err != nil {
		s.store.RetireDatabase(opened, raftstore.Retention{})
		if !raftstore.IsDamage(err) {
			return fmt.Errorf("open replica of shard %d: %w", opened.Record.Shard, err)
		}
		s.rebuilder.StartRebuild(opened.Record, err)
		return nil
	}
	index, _ := s.findGroupIndex(group.Shard)
	// Callers may be iterating over the old slice.
	s.groups = slices.Insert(slices.Clone(s.groups), index, group)
	if s.owner.IsDiskVerified() {
		group.StartElections()
	}
	s.owner.StopReplacedReplicas()
	return nil
}

// StopDamagedGroups replaces each group whose database has failed with a rebuild.
func (s *Set) StopDamagedGroups() {
	for _, group := range s.groups {
		if cause := group.database.GetDamage(); cause != nil && !group.isStopped {
			// A diverged database is kept, and must then be complete without the log.
			s.StopReplica(group.Shard, raftstore.Retention{ShouldFlush: errors.Is(cause, integrity.ErrDiverged)})
			s.rebuilder.StartRebuild(group.database.Record, cause)
		}
	}
}

// flushBeforeStop does most of the work of Close while the replicas still follow their logs. They then have
// less to fetch after the restart. Each pass flushes what was applied during the previous one.
func (s *Set) flushBeforeStop(task *eventloop.Task) {
	const timeout, shortPassDuration = 10 * time.Second, 300 * time.Millisecond
	deadline := s.loop.GetTime() + timeout
	for duration := shortPassDuration; duration >= shortPassDuration && s.loop.GetTime() < deadline; {
		startTime := s.loop.GetTime()
		for _, group := range s.ListActiveGroups() {
			if !group.isStopped && !group.receiver.isInstalling && !group.truncator.isFlushing && group.applied.Index > group.truncator.flushedIndex {
				group.truncator.flushThrough(group.applied.Index)
			}
		}
		for s.loop.GetTime() < deadline && slices.ContainsFunc(s.ListActiveGroups(), func(group *Group) bool { return group.truncator.isFlushing }) {
			task.Sleep(5 * time.Millisecond)
		}
		duration = s.loop.GetTime() - startTime
	}
}

// GetLogWrites returns Statistics.LogWrites, and Statistics.LogWriteAge or, if longer, the age of a stalled apply.
func (s *Set) GetLogWrites() (finished measure.Histogram, currentAge time.Duration) {
	currentAge = s.store.GetWriteAge()
	for _, group := range s.groups {
		if group.applier.isStalled() {
			currentAge = max(currentAge, s.loop.GetTime()-group.applier.applyTime)
		}
	}
	return s.store.GetWriteDurations(), currentAge
}

// GetApplyBytes returns the memory of the batches being applied.
func (s *Set) GetApplyBytes() int64 { return s.applyBudget.GetUsedBytes() }

// FindLeadingGroup returns the replica of shard if it leads. Otherwise it answers caller with
// StatusNotLeader and returns nil.
func (s *Set) FindLeadingGroup(caller eventloop.Caller, shard domain.ShardID) *Group {
	group := s.FindGroup(shard)
	if group != nil && group.isLeader {
		return group
	}
	s.refuseAsNotLeader(caller, group)
	return nil
}

func (s *Set) refuseAsNotLeader(caller eventloop.Caller, group *Group) {
	header := wire.Header{Status: wire.StatusNotLeader}
	if group != nil {
		header = group.GetHeader(wire.StatusNotLeader)
	}
	s.loop.Reply(caller, &wire.Refusal{Header: header})
}

// ListWaitingShards returns the shards whose suspect replicas accept no message until more peers have answered.
func (s *Set) ListWaitingShards() (shards []domain.ShardID) {
	for _, group := range s.ListActiveGroups() {
		if group.guardDriver.getVoteGuard().IsWaiting() {
			shards = append(shards, group.Shard)
		}
	}
	return shards
}
