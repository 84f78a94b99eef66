// Package recovery rebuilds the catalog of a stopped cluster from the disks that are left. It has three steps:
//
//  1. InspectDisk describes each disk in a Report.
//  2. BuildPlan derives a complete catalog from all reports.
//  3. ApplyPlan commits that plan to each disk, in one atomic write.
//
// The plan has a new cluster ID. Nodes of different clusters exchange nothing, so a disk that the plan does not
// describe, and any process that has kept running, can neither vote nor answer in the recovered cluster.
//
// The steps run on the calling goroutine, without an event loop. Nothing else may use the disk meanwhile.
package recovery

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/replica"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
	"github.com/rovana-cloud/kshard/internal/storage/wal"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const appliedPlanKey = "recovery/applied-plan"

// appliedPlan is a node-level record. While the disk is still at Sequence, the node has not run in the
// recovered cluster, and a new plan may treat the disk as one of PreviousClusterID.
type appliedPlan struct {
	PreviousClusterID, Sequence uint64
	// Revision is the plan's first one. The recovered cluster may issue revisions that no surviving replica stores.
	Revision domain.Revision
	// Rollbacks is that of the plan. For a repeated plan, it replaces the LSNs that ApplyPlan has deleted.
	Rollbacks map[domain.DiskID]uint64 `json:",omitempty"`
}

// Disk is the data directory of a stopped node.
type Disk struct {
	Node      domain.NodeID
	FS        vfs.FS
	Directory string
	// KeyPrefix must be the cluster's.
	KeyPrefix string
	Random    *rand.Rand
	// GetFileIdentity and BootRecord must be those of the node's rafthost.Options.
	GetFileIdentity func(path, anchorPath string) (string, error)
	BootRecord      witness.BootRecord
	// WAL must have the node's SegmentSize. With a larger one, the former contents of a recycled segment count as damage.
	WAL wal.Options
	// Time is the wall clock of the node's machine.
	Time time.Time
}

// Report describes one disk. It has the boundaries of spans, and no other key or value.
type Report struct {
	Node      domain.NodeID `json:"node"`
	Disk      domain.DiskID `json:"disk"`
	Sequence  uint64        `json:"sequence"`
	KeyPrefix string        `json:"key_prefix"`
	// Time is Disk.Time at the inspection.
	Time time.Time `json:"time,omitzero"`
	// ClusterID is zero for a disk that has never joined a cluster.
	ClusterID      uint64        `json:"cluster_id"`
	CatalogVersion uint64        `json:"catalog_version"`
	FormatVersion  codec.Version `json:"format_version,omitempty"`
	// PlannedClusterID differs from ClusterID if the node has not run since a plan was applied to the disk.
	PlannedClusterID uint64 `json:"planned_cluster_id,omitempty"`
	// ReplacingClusterID is that of a recovered cluster which has halted the node, or zero.
	ReplacingClusterID uint64 `json:"replacing_cluster_id,omitempty"`
	// PlannedRevision is the first revision of the last plan that was applied to the disk, or zero.
	PlannedRevision domain.Revision `json:"planned_revision,omitempty"`
	// WitnessedSequences holds the highest Sequence that the node has seen of each other disk.
	WitnessedSequences map[domain.DiskID]uint64 `json:"witnessed_sequences,omitempty"`
	// AcceptedRollbacks is Plan.Rollbacks of the last plan that was applied to the disk.
	AcceptedRollbacks map[domain.DiskID]uint64 `json:"accepted_rollbacks,omitempty"`
	// Catalog is nil unless the disk has an intact replica of it.
	Catalog    *cluster.State     `json:"catalog,omitempty"`
	Recoveries []cluster.Recovery `json:"recoveries,omitempty"`
	Replicas   []Replica          `json:"replicas"`
}

// Replica is the state of a replica at the end of its log. Log.LastIndex is zero if it is empty or damaged.
type Replica struct {
	Shard      domain.ShardID  `json:"shard"`
	Log        wire.ReplicaLog `json:"log"`
	HasLearner bool            `json:"has_learner"`
	IsDamaged  bool            `json:"is_damaged"`
	// IsSuspect marks a replica that may lack entries which it has acknowledged.
	IsSuspect bool `json:"is_suspect,omitempty"`
	// IsCurrent marks a replica that is known to have every entry which it has acknowledged.
	IsCurrent bool `json:"is_current,omitempty"`
	// RequiredLog is that of the last plan that was applied to the disk; see raftgroup.RequiredLogs.
	RequiredLog wire.ReplicaLog `json:"required_log,omitzero"`
	replica.Summary
}

func (d Disk) useStore(use func(*rafthost.OfflineStore) error) error {
	store, err := rafthost.OpenOfflineStore(d.Node, d.Random, rafthost.Options{
		FS: d.FS, Directory: d.Directory, GetFileIdentity: d.GetFileIdentity, BootRecord: d.BootRecord, WAL: d.WAL,
		NewPebbleOptions: func(domain.ShardID) *engine.Options {
			options := mvcc.NewPebbleOptions(nil)
			options.DisableAutomaticCompactions, options.L0StopWritesThreshold = true, 1<<30
			return options
		},
		OpenDetachedMachine: func(id domain.ShardID, db *engine.DB, seed []byte) (raftstore.DetachedMachine, error) {
			if id == domain.CatalogShard {
				return catalog.OpenDetachedMachine(db)
			}
			return replica.OpenDetachedMachine(db, seed, replica.Options{KeyPrefix: d.KeyPrefix})
		},
	})
	if err != nil {
		return fmt.Errorf("open the store in %q: %w", d.Directory, err)
	}
	if stored := store.GetValue(replica.KeyPrefixKey); stored != nil && keyspace.ParsePrefix(string(stored)) != d.KeyPrefix {
		return errors.Join(fmt.Errorf("key_prefix is %q, but %q was written with %q; correct the cluster file", d.KeyPrefix, d.Directory, stored), store.Close())
	}
	return errors.Join(use(store), store.Close())
}

// CheckDirectory returns an error unless the directory of disk is empty or has been a node's. Any other path
// is mistyped, and its report would declare an intact disk lost.
func CheckDirectory(disk Disk) error {
	names, err := disk.FS.List(disk.Directory)
	if err != nil {
		return fmt.Errorf("%w; check --data-dir, or create an empty directory if the disk of node %d is lost", err, disk.Node)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" })
	if len(names) > 0 && !slices.Contains(names, "store") && !slices.Contains(names, "LOCK") {
		return fmt.Errorf("%q holds %q, but no data of a node; check --data-dir", disk.Directory, slices.Min(names))
	}
	return nil
}

// InspectDisk changes no replica. It gives an empty directory its disk identity.
func InspectDisk(disk Disk) (Report, error) {
	report := Report{Node: disk.Node, KeyPrefix: disk.KeyPrefix, Time: disk.Time.UTC()}
	err := disk.useStore(func(store *rafthost.OfflineStore) error {
		var clusterErr, plannedErr, replacingErr, recoveriesErr, versionErr error
		report.FormatVersion, versionErr = catalog.ReadFormatVersion(store)
		report.Disk, report.Sequence = store.GetDisk()
		report.CatalogVersion = store.GetCatalogVersion()
		report.ClusterID, clusterErr = readLastActiveCluster(store)
		report.PlannedClusterID, plannedErr = catalog.ReadClusterID(store)
		report.ReplacingClusterID, replacingErr = catalog.ReadReplacingClusterID(store)
		report.Recoveries, recoveriesErr = store.ListRecoveries()
		applied, planErr := readAppliedPlan(store)
		report.WitnessedSequences = store.GetWitnessedSequences()
		if applied != nil {
			report.PlannedRevision, report.AcceptedRollbacks = applied.Revision, applied.Rollbacks
			for id, sequence := range applied.Rollbacks {
				report.WitnessedSequences[id] = max(report.WitnessedSequences[id], sequence)
			}
		}
		visitErr := store.VisitReplicas(report.addReplica)
		requiredLogs, logsErr := store.ReadRequiredLogs()
		for index := range report.Replicas {
			described := &report.Replicas[index]
			described.IsSuspect, described.RequiredLog = store.IsSuspectReplica(described.Log.ID), requiredLogs[described.Shard]
			described.IsCurrent = store.IsDiskCurrent() && !described.IsSuspect && wire.CompareLogs(described.Log, described.RequiredLog) >= 0
		}
		return errors.Join(clusterErr, plannedErr, replacingErr, recoveriesErr, versionErr, planErr, visitErr, logsErr)
	})
	return report, err
}

func (r *Report) addReplica(id domain.ShardID, log wire.ReplicaLog, hasLearner bool, machine raftstore.DetachedMachine) {
	described := Replica{Shard: id, Log: log, HasLearner: hasLearner, IsDamaged: machine == nil}
	switch typed := machine.(type) {
	case *replica.DetachedMachine:
		described.Summary = typed.SummarizeState()
	case *catalog.DetachedMachine:
		if typed.GetState().Version > 0 {
			r.Catalog = typed.GetState()
		}
	}
	r.Replicas = append(r.Replicas, described)
}

// readAppliedPlan returns nil if no plan was applied to the disk.
func readAppliedPlan(store *rafthost.OfflineStore) (applied *appliedPlan, err error) {
	if data := store.GetValue(appliedPlanKey); data != nil {
		err = json.Unmarshal(data, &applied)
	}
	return applied, err
}

// readLastActiveCluster ignores a plan that was applied to the disk after the node last ran.
func readLastActiveCluster(store *rafthost.OfflineStore) (uint64, error) {
	applied, err := readAppliedPlan(store)
	if err != nil {
		return 0, err
	}
	if _, sequence := store.GetDisk(); applied != nil && sequence == applied.Sequence {
		return applied.PreviousClusterID, nil
	}
	return catalog.ReadClusterID(store)
}

// ApplyPlan makes disk a member of the recovered cluster. It does nothing if the disk is one already.
func ApplyPlan(disk Disk, plan *Plan) error {
	return disk.useStore(func(store *rafthost.OfflineStore) error {
		if clusterID, err := catalog.ReadClusterID(store); err != nil || clusterID == plan.State.ClusterID {
			return err
		}
		id, sequence := store.GetDisk()
		if planned, isPlanned := plan.Sequences[id]; !isPlanned || planned != sequence {
			return fmt.Errorf("the plan lacks the disk in %q, or node %d has run since its report; check --data-dir. "+
				"If no node has started with this plan, inspect all nodes again, and build a new plan with another --output. "+
				"Otherwise move this data directory aside, and start the node with an empty one", disk.Directory, disk.Node)
		}
		if err := plan.checkNodeClock(disk.Time); err != nil {
			return err
		}
		previousID, err := readLastActiveCluster(store)
		if err != nil {
			return err
		}
		if version, err := catalog.ReadFormatVersion(store); err != nil || version > plan.State.FormatVersion {
			return cmp.Or(err, fmt.Errorf("%q has format version %d, but the plan has %d; inspect all nodes again with this release, and build a new plan",
				disk.Directory, version, plan.State.FormatVersion))
		}
		store.SetRequiredLogs(plan.RequiredLogs)
		store.SetLosslessRecovery(plan.State.Sequencer.Base, !plan.MayLoseKeys)
		store.SetCatalogVersion(plan.State.Version)
		store.RetainQuarantines()
		for accepted := range plan.Rollbacks {
			store.SetLSN(accepted, 0)
		}
		for refused, lostSequence := range plan.RefusedRollbacks {
			store.SetLSN(refused, lostSequence) // A new coordinator has no LSNs.
		}
		store.RemoveReplica(domain.CatalogShard)
		founders := plan.State.FindShard(domain.CatalogShard).Founders
		for _, founder := range founders {
			if founder.GetNode() != disk.Node {
				continue
			}
			if err := store.FoundReplica(domain.CatalogShard, founder, founders, encodeJSON(&plan.State)); err != nil {
				return err
			}
		}
		store.SetValue(appliedPlanKey, encodeJSON(appliedPlan{PreviousClusterID: previousID, Sequence: sequence, Revision: plan.State.Sequencer.Base, Rollbacks: plan.Rollbacks}))
		catalog.SetClusterID(store, plan.State.ClusterID, plan.State.FormatVersion)
		store.SetRequiresFormat6(plan.excludesFormat5Program(disk.Node))
		return store.Commit()
	})
}

func encodeJSON(value any) []byte {
	data, _ := json.Marshal(value) // strings and numbers always encode
	return data
}
