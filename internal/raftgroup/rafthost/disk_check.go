package rafthost

import (
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// startWitness connects the witness to other nodes. It must precede the first log write.
func (h *Host) startWitness() error {
	// The last process may have ended between a log write and its boot record. A second such end must not widen that gap.
	if own := h.witness.GetOwnLSN(); h.rollbackState.IsDiskCurrent() {
		if err := h.options.BootRecord.WriteSequence(own.Disk, own.Sequence); err != nil {
			return fmt.Errorf("write the boot record: %w", err)
		}
		h.store.BootRecord = h.options.BootRecord
	}
	h.witness.Start()
	h.loop.RunEvery(witness.WarningInterval, h.warnOfSuspectReplicas)
	return nil
}

// checkDisk returns once the witnesses know no write that the disk lacks and have stored this start, or once the host is stopping.
func (h *Host) checkDisk(task *eventloop.Task) {
	if h.replayCatalog(task); !h.witness.CompareDisk(task) {
		return
	}
	if err := h.store.CopyDetector.MarkAsOriginal(task, h.witness.GetOwnLSN().Sequence); err != nil {
		h.reportError(err)
		return
	}
	// One write replaces the evidence against the disk with the record of its consequences.
	h.store.AddValue(wal.LostTailKey, nil)
	h.witness.AnnounceStart(task, func() { h.store.BootRecord = h.options.BootRecord })
}

// replayCatalog applies the committed entries of the node's catalog replica. After a power loss, the
// databases alone may name witnesses that were removed long ago. On an old disk they are committed too.
func (h *Host) replayCatalog(task *eventloop.Task) {
	group := h.groups.FindOpenGroup(domain.CatalogShard)
	if group == nil {
		return
	}
	group.StartReplay()
	task.WaitUntil(time.Millisecond, func() bool { return group.GetUnappliedCount() == 0 || group.IsStopped() || h.isStopping() })
}

// witnessHost implements witness.Host and witness.Log.
type witnessHost struct{ *Host }

func (h witnessHost) AddValue(key string, value []byte)      { h.store.AddValue(key, value) }
func (h witnessHost) AdvanceSequence()                       { h.store.AdvanceSequence() }
func (h witnessHost) AddCallback(callback func())            { h.store.AddCallback(callback) }
func (h witnessHost) GetMembers() witness.Members            { return h.options.GetWitnesses() }
func (h witnessHost) IsStopping() bool                       { return h.isStopping() }
func (h witnessHost) StoreState()                            { h.rollbackState.StoreRecord() }
func (h witnessHost) LiftSuspicion()                         { h.rollbackState.ClearAll() }
func (h witnessHost) ReportRollback(err error, wasUsed bool) { h.reportRollback(err, wasUsed) }

func (h witnessHost) GetRelay() domain.NodeID {
	if h.options.GetRelay == nil {
		return 0
	}
	return h.options.GetRelay()
}

func (h witnessHost) ListPeers() (nodes []domain.NodeID) {
	for _, group := range h.ListGroups() {
		for _, member := range group.GetAppliedState().ListMembers() {
			nodes = append(nodes, member.GetNode())
		}
	}
	return nodes
}

func (h witnessHost) isClusterFounded() bool {
	return h.loop.GetClusterID() != 0 || h.store.GetCatalogVersion() != 0
}

func (h witnessHost) LacksCatalogReplica() bool {
	return h.isClusterFounded() && h.store.FindReplica(domain.CatalogShard) == nil
}

// ListReplacedShards is incomplete while the node has no view, or still replays its catalog replica.
func (h witnessHost) ListReplacedShards() (shards []domain.ShardID, isComplete bool) {
	group := h.groups.FindOpenGroup(domain.CatalogShard)
	isReplaying := !h.isVerified() && group != nil && group.GetUnappliedCount() > 0
	hasView := h.reconciler.desiredState != nil && h.reconciler.desiredState.Version != 0
	return h.reconciler.listReplacedShards(), !h.isClusterFounded() || hasView && !isReplaying
}

// warnOfSuspectReplicas names the nodes whose answers a suspect replica still needs.
func (h *Host) warnOfSuspectReplicas() {
	var absent []domain.NodeID
	for _, shard := range h.ListWaitingShards() {
		for _, id := range h.groups.FindGroup(shard).ListAwaitedVoters() {
			absent = append(absent, id.GetNode())
		}
	}
	if slices.Sort(absent); len(absent) > 0 {
		h.loop.Logger.Warn(witness.SuspectDiskWarning, "absent", slices.Compact(absent),
			"reason", "replicas wait for their peers; start the absent nodes, or restart with the flag if they are lost for good", "flag", "--accept-copied-disk="+h.rollbackState.ID)
	}
}

// fetchCatalogVersion calls rollback.State.SetCatalogVersion, if the disk needs it.
func (h *Host) fetchCatalogVersion(task *eventloop.Task) {
	for ; h.rollbackState.MayLackReplicas && !h.isStopping(); task.Sleep(raftgroup.TickInterval) {
		if version, err := h.options.FetchCatalogVersion(task); err == nil {
			h.rollbackState.SetCatalogVersion(version)
			h.wakeLifecycle()
			return
		}
	}
}
