// Package cluster defines the metadata that the catalog replicates and every node caches.
// A published State is immutable, so any goroutine may read it. The View, which holds the current one, changes
// only on the event loop.
package cluster

import (
	"cmp"
	"slices"
	"sort"

	"github.com/rovana-cloud/kshard/internal/base/backoff"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Role is a function that a node performs.
type Role string

// The roles of a node.
const (
	RoleCoordinator Role = "coordinator"
	RoleStorage     Role = "storage"
	RoleGateway     Role = "gateway"
)

// Resource is a part of a machine whose latency nodes measure.
type Resource string

// The resources of a machine.
const (
	ResourceCPU     Resource = "CPU"
	ResourceDisk    Resource = "disk"
	ResourceNetwork Resource = "network"
)

// Node is a registered process.
type Node struct {
	ID    domain.NodeID `json:"id"`
	Roles []Role        `json:"roles"`
	// PeerAddress is the HOST:PORT for node-to-node traffic.
	PeerAddress string `json:"peer_address"`
	// ClientAddress is a gateway's HOST:PORT for the etcd API.
	ClientAddress string `json:"client_address,omitempty"`
	// Zone is the failure domain.
	Zone string `json:"zone,omitempty"`
	// Disk is the node's current disk. It is zero for a node that is only a gateway.
	Disk domain.DiskID `json:"disk,omitempty"`
	// IsDraining makes the controller move all replicas off the node.
	IsDraining bool `json:"is_draining,omitempty"`
	// SlowResource, unless empty, is the resource in which the node is far slower than its peers. The
	// node then gets no leadership, feed or list page that another replica can take.
	SlowResource Resource `json:"slow_resource,omitempty" since:"3"`
	// Failures is what the controller has observed of the node's outages and restarts.
	Failures NodeFailures `json:"failures,omitzero" since:"4"`
	// StoppedID is the start ID of the last process of the node that has announced its stop, or zero.
	StoppedID uint64 `json:"stopped_id,omitempty" since:"4"`
	// RegistrationVersion is the catalog version of the node's latest registration.
	RegistrationVersion uint64 `json:"registration_version,omitempty"`
}

// NodeFailures is the recent failure history of a node.
type NodeFailures struct {
	// The times of Penalty are in the catalog's elapsed time.
	Penalty backoff.Penalty `json:"penalty"`
	// StartID identifies the last process of the node that Penalty accounts for, or is zero.
	StartID uint64 `json:"start_id"`
}

// HasRole reports whether the node performs role.
func (n Node) HasRole(role Role) bool { return slices.Contains(n.Roles, role) }

// Replica is a member of a Raft group. A node runs it only while the node's disk is Disk.
type Replica struct {
	ID   domain.ReplicaID `json:"id"`
	Disk domain.DiskID    `json:"disk"`
	// IsLeaving marks a replica that keeps running until the group has removed it.
	IsLeaving bool `json:"is_leaving,omitempty"`
	// IsWitness is set only in the catalog's group; see State.ListWitnessCoordinators.
	IsWitness bool `json:"is_witness,omitempty" since:"5"`
}

// Shard is a Raft group. A node has at most one replica of it for each Disk.
type Shard struct {
	ID       domain.ShardID `json:"id"`
	Replicas []Replica      `json:"replicas"`
	// Founders are the voters of the group's first configuration. They never change.
	Founders []domain.ReplicaID `json:"founders"`
	// InitialSpans are the spans that the shard owned at its creation. They never change.
	InitialSpans []keyspace.Span `json:"initial_spans,omitempty"`
	// CreationToken identifies the operator's request that added the shard, or is zero.
	CreationToken uint64 `json:"creation_token,omitempty"`
	// IsDraining makes the controller move all spans off the shard.
	IsDraining bool `json:"is_draining,omitempty"`
	// HasPinnedNodes reports that an operator named the shard's nodes, so the balancer moves no replica.
	HasPinnedNodes bool `json:"has_pinned_nodes,omitempty" since:"3"`
	// CompactRevision is the compaction that disk pressure has forced on this shard alone. It never
	// decreases, and has no effect at or below State.CompactRevision.
	CompactRevision domain.Revision `json:"compact_revision,omitempty" since:"3"`
}

// ListVoters returns the replicas that are not leaving: the configuration that the group must reach.
func (s *Shard) ListVoters() []domain.ReplicaID {
	var voters []domain.ReplicaID
	for _, replica := range s.Replicas {
		if !replica.IsLeaving {
			voters = append(voters, replica.ID)
		}
	}
	return voters
}

// State is one version of the catalog. A published State is immutable, including its slices.
type State struct {
	ClusterID uint64 `json:"cluster_id"`
	// FormerClusterIDs are those that the cluster had before recoveries of its catalog, as far as they are known.
	FormerClusterIDs []uint64 `json:"former_cluster_ids,omitempty" since:"4"`
	// Version increases with every change.
	Version uint64 `json:"version"`
	// FormatVersion is the active format version, or zero for codec.Version2. It never decreases.
	FormatVersion codec.Version `json:"format_version,omitempty" since:"3"`
	// ChecksumRevision is the first revision of the first sequencer epoch that opened in format version 4 outside
	// an ingest, or zero. Every value from that revision on has a checksum.
	ChecksumRevision domain.Revision `json:"checksum_revision,omitempty" since:"4"`
	// KeyPrefix is the API servers' --etcd-prefix. It never changes.
	KeyPrefix string `json:"key_prefix"`
	// Nodes is sorted by ID.
	Nodes []Node `json:"nodes"`
	// RemovedNodes lists the latest removals, newest first. A node may have registered again.
	RemovedNodes []domain.NodeID `json:"removed_nodes,omitempty" since:"5"`
	// Shards is sorted by ID and starts with domain.CatalogShard.
	Shards  []Shard        `json:"shards"`
	Routing keyspace.Table `json:"routing"`
	// CompactRevision is the compaction in effect: reads below it expire, and shards discard
	// events below it. It never decreases.
	CompactRevision domain.Revision `json:"compact_revision"`
	// HistoryFloor is set by a restore or an import. A watch that needs events at or below it
	// expires, whatever its range.
	HistoryFloor domain.Revision `json:"history_floor"`
	// IsIngesting is set during a restore or an import. Gateways refuse clients, and shards
	// expire no keys and discard history only at the import's request.
	IsIngesting bool `json:"is_ingesting"`
	// IngestID identifies the running or the last restore or import. It never decreases.
	IngestID uint64 `json:"ingest_id,omitempty"`
	// IngestRevision was allocated when the last restore or import finished. Feeds lack the changes
	// through it, and a replica that has not closed it may lack ingested versions at any revision.
	IngestRevision domain.Revision `json:"ingest_revision,omitempty"`
	// ImportedRevision is the source's last revision if the last ingest kept the source's history, or zero.
	ImportedRevision domain.Revision `json:"imported_revision,omitempty" since:"3"`
	// ErasureRevision is the last revision that a Defragment call has compacted beyond that of a Compact call.
	ErasureRevision domain.Revision `json:"erasure_revision,omitempty" since:"6"`
	// RequestedCompactRevision is the highest revision of a client's Compact call. CompactRevision
	// follows it with the delay Settings.MinRetention.
	RequestedCompactRevision domain.Revision `json:"requested_compact_revision"`
	// LastBackupUnixTime is when the last complete backup of the current state started, in seconds by
	// the clock of its machine, or zero. Only monitoring uses it.
	LastBackupUnixTime int64 `json:"last_backup_unix_time,omitempty" since:"3"`
	// ContinuousBackups has one element for each archive, in the order of their first reports.
	ContinuousBackups []ContinuousBackup `json:"continuous_backups,omitempty" since:"6"`
	// Standby belongs to the last ingest that has followed an archive; see GetStandby.
	Standby *Standby `json:"standby,omitempty" since:"6"`

	Settings  Settings  `json:"settings"`
	Sequencer Sequencer `json:"sequencer"`
	Leases    Leases    `json:"leases,omitzero" since:"5"`
	// Indexes is read through ListIndexes.
	Indexes IndexSettings `json:"indexes,omitzero" since:"6"`
	// Rules is sorted by Prefix, and their spans are disjoint.
	Rules []PlacementRule `json:"rules"`
	// Moves is sorted by ID. A move is removed once both of its shards have finished it.
	Moves []Move `json:"moves"`
	// Deletions is sorted by ID. A range deletion is removed once all of its shards have finished it.
	Deletions []Deletion `json:"deletions,omitempty" since:"5"`
	// Recoveries is sorted by Revision. It never shrinks, because a lost node may return at any time.
	Recoveries []Recovery `json:"recoveries,omitempty" since:"3"`

	// These counters never decrease, so no identifier is reused.
	LastShardID       domain.ShardID `json:"last_shard_id"`
	LastReplicaSerial uint32         `json:"last_replica_serial"`
	LastMoveID        domain.MoveID  `json:"last_move_id"`
}

// GetFormatVersion returns the active format version: every node reads it and all earlier ones.
func (s *State) GetFormatVersion() codec.Version { return cmp.Or(s.FormatVersion, codec.Version2) }

// IsReplacedRevision reports whether a client that holds revision has it from before the last restore,
// import or recovery of span. The empty cluster may have issued revisions above those that an import then kept.
func (s *State) IsReplacedRevision(span keyspace.Span, revision domain.Revision) bool {
	return revision < max(s.HistoryFloor, s.GetRecoveryRevision(span)) || (s.ImportedRevision > 0 && s.ImportedRevision < revision && revision < s.IngestRevision)
}

// GetLayout returns the key layout of the cluster.
func (s *State) GetLayout() keyspace.Layout { return keyspace.Layout{Prefix: s.KeyPrefix} }

// FindNode returns the node with the given ID, or nil.
func (s *State) FindNode(id domain.NodeID) *Node {
	return findByID(s.Nodes, id, func(node *Node) domain.NodeID { return node.ID })
}

// FindShard returns the shard with the given ID, or nil.
func (s *State) FindShard(id domain.ShardID) *Shard {
	return findByID(s.Shards, id, func(shard *Shard) domain.ShardID { return shard.ID })
}

// GetShardCompactRevision returns the revision below which the shard discards its history.
func (s *State) GetShardCompactRevision(id domain.ShardID) domain.Revision {
	if shard := s.FindShard(id); shard != nil {
		return max(s.CompactRevision, shard.CompactRevision)
	}
	return s.CompactRevision
}

// IsSlowNode reports whether the node is registered and has a SlowResource.
func (s *State) IsSlowNode(id domain.NodeID) bool {
	node := s.FindNode(id)
	return node != nil && node.SlowResource != ""
}

func findByID[T any, ID cmp.Ordered](sorted []T, id ID, getID func(*T) ID) *T {
	index := sort.Search(len(sorted), func(index int) bool { return getID(&sorted[index]) >= id })
	if index == len(sorted) || getID(&sorted[index]) != id {
		return nil
	}
	return &sorted[index]
}

// NeedsMigration reports whether the state is from an earlier release, and awaits the activation of codec.MinActiveVersion.
func (s *State) NeedsMigration() bool { return s.GetFormatVersion() < codec.MinActiveVersion }

// ListDataShards returns all shards but the catalog. The caller must not modify the slice.
func (s *State) ListDataShards() []Shard { return s.Shards[min(1, len(s.Shards)):] }

// IsReconfiguring reports whether a replica of the shard is leaving.
func (s *Shard) IsReconfiguring() bool {
	return slices.ContainsFunc(s.Replicas, func(replica Replica) bool { return replica.IsLeaving })
}
