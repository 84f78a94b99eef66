// Package rafthost owns the disk of a node and the life cycle of its replicas. It opens and checks the disk, and
// replaces a damaged one. It creates and deletes the groups of package raftgroup until they match the catalog, and
// keeps every database that may be the last copy of a write.
//
// A Host belongs to the node's event loop. An OfflineStore changes the disk of a stopped node.
//
// The tests that run groups on a Host are in package raftgroup.
package rafthost

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rollback"
	"github.com/rovana-cloud/kshard/internal/storage/diskspace"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// Options configure a Host.
type Options struct {
	FS        vfs.FS
	Directory string
	// NewMachine opens the state machine in db. The seed is the one that the group was founded with.
	NewMachine func(group *raftgroup.Group, db *engine.DB, seed []byte) (raftgroup.Machine, error)
	// OpenDetachedMachine is NewMachine for a recovery. It runs in the background.
	OpenDetachedMachine func(shard domain.ShardID, db *engine.DB, seed []byte) (raftstore.DetachedMachine, error)
	// NewPebbleOptions may set the result's FS to a wrapper of FS.
	NewPebbleOptions func(shard domain.ShardID) *engine.Options
	// WriteBuffers limits the unflushed changes of all databases. Nil selects 64 MiB.
	WriteBuffers *engine.Pool
	// GetWitnesses returns the nodes, besides Raft peers, that remember the progress of disks.
	GetWitnesses func() witness.Members
	// GetRelay, if set, is witness.Host.GetRelay.
	GetRelay func() domain.NodeID
	// GetCoordinatorLatency, if set, returns the latency of the direct links to a majority of the coordinators.
	GetCoordinatorLatency func() time.Duration
	// FetchCatalogVersion returns a version that includes every change committed before the call. Only a suspect disk needs it.
	FetchCatalogVersion func(*eventloop.Task) (uint64, error)
	// GetFileIdentity, if set, returns a value that a rename of path keeps and that no copy of both files
	// has. The file at anchorPath is never renamed or written.
	GetFileIdentity func(path, anchorPath string) (string, error)
	// BootRecord, if set, proves that a disk has lost no write since the last process.
	BootRecord witness.BootRecord
	// AcceptedCopyID names one suspect store that counts as current.
	AcceptedCopyID string
	WAL            wal.Options
	// MaxLogBytes is the size to which the log is truncated while no follower lags. Zero selects
	// a size from the capacity of the disk.
	MaxLogBytes int64
	// SnapshotBytesPerSecond throttles each incoming snapshot, and twice that all of them together.
	// Zero selects 64 MiB/s.
	SnapshotBytesPerSecond int64
	// SnapshotChunkBytes is the size of each part of an outgoing snapshot. Zero selects 1 MiB.
	SnapshotChunkBytes int
	// ScrubInterval is the shortest time between two passes of the scrub. Zero selects 30 s.
	ScrubInterval time.Duration
	// ObserveMessage, if set, receives each Raft message just before it goes to a peer, to the log or to the
	// state machine. It must change neither the group nor the message.
	ObserveMessage func(*raftgroup.Group, *raftpb.Message)
}

// Host owns the disk and the Raft groups of a node.
type Host struct {
	loop    *eventloop.Loop
	options Options
	store   *raftstore.Store
	groups  *raftgroup.Set

	witness       *witness.Service
	rollbackState *rollback.State

	diskState diskState
	// diskFailure is the cause of diskFailed.
	diskFailure   error
	diskListeners []func()
	// maintenanceTime is the time of the last maintenance run, and resumeTime of the first one
	// after the last pause.
	maintenanceTime, resumeTime time.Duration

	reconciler     reconciler
	forkArchiver   forkArchiver
	hasWork        bool
	lifecycleWakes eventloop.Signal
	quarantines    quarantineList
	onClosed       func()
}

// NewHost opens the node's log. Its replicas open after the current batch of events.
func NewHost(loop *eventloop.Loop, options Options) (*Host, error) {
	options.SnapshotBytesPerSecond = cmp.Or(options.SnapshotBytesPerSecond, 64<<20)
	options.SnapshotChunkBytes = cmp.Or(options.SnapshotChunkBytes, 1<<20)
	h := assembleHost(loop, options)
	if err := h.store.Space.GetAccount().ReleaseBallast(); err != nil {
		loop.Logger.Warn("cannot delete the ballast file", "error", err)
	}
	if err := h.openDisk(); err != nil {
		return nil, err
	}
	h.store.Space.StartAccounting()
	if err := h.startWitness(); err != nil {
		return nil, errors.Join(err, h.store.GetLog().Close())
	}
	eventloop.Handle(loop, h.reconciler.handleRankQuery)
	eventloop.Handle(loop, h.reconciler.handleDrainQuery)
	h.groups.RegisterHandlers()
	loop.RunEvery(raftgroup.TickInterval, func() {
		if err := h.store.TakeBackgroundError(); err != nil {
			h.reportError(err)
		}
		h.groups.StopDamagedGroups()
		if h.isVerified() {
			h.store.Space.StartMeasurement()
		}
		h.groups.TickGroups()
	})
	loop.RunEvery(maintenanceInterval, h.runMaintenance)
	loop.StartTask(h.runLifecycle)
	loop.StartTask(h.groups.DiscardOutdatedDatabases)
	return h, nil
}

// assembleHost connects the parts of a Host, and starts nothing.
func assembleHost(loop *eventloop.Loop, options Options) *Host {
	h := &Host{loop: loop, options: options}
	h.witness = witness.NewService(loop, witnessHost{h}, witnessHost{h}, options.AcceptedCopyID)
	h.store = raftstore.NewStore(loop, raftstore.Options{
		FS: options.FS, Directory: options.Directory, WAL: options.WAL, MaxLogBytes: options.MaxLogBytes, WriteBuffers: options.WriteBuffers,
		NewPebbleOptions: options.NewPebbleOptions, OpenDetachedMachine: options.OpenDetachedMachine, GetFileIdentity: options.GetFileIdentity,
	}, h.witness.GetOwnLSN(), hostCallbacks{h})
	h.rollbackState = rollback.NewState(h.store, h.witness)
	h.groups = raftgroup.NewSet(loop, h.store, raftgroup.SetOptions{
		Owner: hostCallbacks{h}, RollbackState: h.rollbackState, Witness: h.witness, NewMachine: options.NewMachine, ObserveMessage: options.ObserveMessage,
		GetCoordinatorLatency: options.GetCoordinatorLatency, ScrubInterval: options.ScrubInterval,
		SnapshotBytesPerSecond: options.SnapshotBytesPerSecond, SnapshotChunkBytes: options.SnapshotChunkBytes,
	})
	h.quarantines = quarantineList{node: loop.ID, files: h.store.Files, host: h}
	h.forkArchiver = forkArchiver{loop: loop, store: h.store, groups: h.groups}
	h.reconciler = reconciler{
		loop: loop, store: h.store, groups: h.groups, forkArchiver: &h.forkArchiver,
		quarantines: &h.quarantines, rollbackState: h.rollbackState, host: h,
	}
	return h
}

// hostCallbacks is the Host as its store and its groups see it.
type hostCallbacks struct{ host *Host }

func (o hostCallbacks) IsDiskVerified() bool   { return o.host.isVerified() }
func (o hostCallbacks) HasDiskFailed() bool    { return o.host.diskState == diskFailed }
func (o hostCallbacks) ReportDamage(err error) { o.host.reportDamage(err) }
func (o hostCallbacks) ReportError(err error)  { o.host.reportError(err) }
func (o hostCallbacks) WakeLifecycle()         { o.host.wakeLifecycle() }
func (o hostCallbacks) StopReplacedReplicas()  { o.host.reconciler.stopReplacedReplicas() }
func (o hostCallbacks) StopDamagedGroups()     { o.host.groups.StopDamagedGroups() }

// GetDisk returns the identity of the disk, or zero while it is unverified or being replaced.
func (h *Host) GetDisk() domain.DiskID {
	if !h.isVerified() {
		return 0
	}
	return h.witness.GetOwnLSN().Disk
}

// IsSuspect reports whether a replica has yet to catch up before it votes freely, or the node before it counts as a witness.
// It stays true while a power loss could undo either.
func (h *Host) IsSuspect() bool {
	return h.rollbackState.HasSuspectReplicas() || h.witness.NeedsMerge() || !h.rollbackState.IsDurable()
}

// GetWitness returns the node's part of the witness protocol.
func (h *Host) GetWitness() *witness.Service { return h.witness }

// GetGroupSet returns the node's groups. Only the Host may add and stop them.
func (h *Host) GetGroupSet() *raftgroup.Set { return h.groups }

// AddDiskListener calls listener whenever the result of GetDisk changes.
func (h *Host) AddDiskListener(listener func()) { h.diskListeners = append(h.diskListeners, listener) }

// GetValue returns a node-level record, or nil. Records are lost with the disk.
func (h *Host) GetValue(key string) []byte { return h.store.GetLog().GetValue(key) }

// SetValue stores a small node-level record and calls done, if not nil, once it is durable.
func (h *Host) SetValue(key string, value []byte, done func()) {
	h.store.AddValue(key, value)
	h.store.AddCallback(done)
}

// reportError handles a storage error. Only a loss in the shared log makes the host replace the disk. Any
// other error halts the node and leaves its files in place: a full disk may recover, and a defect
// or an unknown format would fail on every replica alike.
func (h *Host) reportError(err error) {
	if errors.Is(err, raftstore.ErrLogRolledBack) {
		h.reportDamage(err)
	} else {
		h.loop.Halt(fmt.Errorf("storage in %q: %w", h.options.Directory, err))
	}
}

// Close flushes and closes every database and the log, and then calls done.
func (h *Host) Close(done func()) {
	h.onClosed = done
	h.wakeLifecycle()
}

// GetDiskUsage returns the last measurement of the node's disk.
func (h *Host) GetDiskUsage() diskspace.Usage { return h.store.Space.GetUsage() }

// IsNearFull is that of diskspace.Usage.
func (h *Host) IsNearFull() bool { return h.store.Space.GetUsage().IsNearFull() }

// IsLowOnSpace is that of diskspace.Usage.
func (h *Host) IsLowOnSpace() bool { return h.store.Space.GetUsage().IsLowOnSpace() }

// ListAlarms returns the node's active and recently resolved alarms, oldest first.
func (h *Host) ListAlarms() []cluster.Alarm { return h.store.Alarms.ListAlarms() }

// FindGroup returns the node's replica of shard, or nil if it has none or the disk is unverified.
func (h *Host) FindGroup(shard domain.ShardID) *raftgroup.Group { return h.groups.FindGroup(shard) }

// FindLeadingGroup is that of raftgroup.Set.
func (h *Host) FindLeadingGroup(caller eventloop.Caller, shard domain.ShardID) *raftgroup.Group {
	return h.groups.FindLeadingGroup(caller, shard)
}

// ListGroups returns the node's replicas in shard order. The caller must not modify the slice.
func (h *Host) ListGroups() []*raftgroup.Group { return h.groups.ListGroups() }

// ListWaitingShards is that of raftgroup.Set.
func (h *Host) ListWaitingShards() []domain.ShardID { return h.groups.ListWaitingShards() }

// GetLogWrites is that of raftgroup.Set.
func (h *Host) GetLogWrites() (finished measure.Histogram, currentAge time.Duration) {
	return h.groups.GetLogWrites()
}

// Drain flushes the databases, transfers every leadership, stops campaigning, and then calls done.
func (h *Host) Drain(done func()) { h.groups.Drain(done) }
