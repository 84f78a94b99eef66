package admin

import (
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Status is the output of `kshard status --output json`. Scripts depend on its field names.
type Status struct {
	ClusterID string `json:"cluster_id"`
	// FormatVersion is the active version of the formats of messages and stored data.
	FormatVersion codec.Version `json:"format_version"`
	// IsReady reports that the cluster has formed and that every shard has a leader.
	IsReady           bool            `json:"is_ready"`
	IsBalancerEnabled bool            `json:"is_balancer_enabled"`
	CompactRevision   domain.Revision `json:"compact_revision"`
	Nodes             []Node          `json:"nodes"`
	// Catalog is the Raft group of the cluster's metadata. Shards does not include it.
	Catalog  Shard            `json:"catalog"`
	Shards   []Shard          `json:"shards"`
	Spans    []keyspace.Route `json:"spans"`
	Types    []Type           `json:"types"`
	Moves    []Move           `json:"moves"`
	Rules    []Rule           `json:"rules"`
	Indexes  []Index          `json:"indexes"`
	Problems []Problem        `json:"problems"`
	// UncountedSpans were not counted in time, so Types may lack some of their types.
	UncountedSpans    []keyspace.Route   `json:"uncounted_spans,omitempty"`
	ContinuousBackups []ContinuousBackup `json:"continuous_backups,omitempty"`
	Standby           *Standby           `json:"standby,omitempty"`
}

// Node is one process of the cluster.
type Node struct {
	ID            domain.NodeID `json:"id"`
	PID           int           `json:"pid"`
	Roles         []string      `json:"roles"`
	DataDirectory string        `json:"data_dir"`
	// Command is the argv that restarts the node.
	Command       []string `json:"command"`
	Zone          string   `json:"zone"`
	PeerAddress   string   `json:"peer_address"`
	ClientAddress string   `json:"client_address"`
	IsLive        bool     `json:"is_live"`
	IsDraining    bool     `json:"is_draining"`
	// SlowResource is "CPU", "disk" or "network" while the node is far slower than its peers.
	SlowResource string `json:"slow_resource,omitempty"`
	// Utilization holds a fraction of the limit for each resource that the balancer relieves.
	Utilization map[string]float64 `json:"utilization,omitempty"`
	// FailureCount is the number of the node's recent outages and restarts.
	FailureCount int `json:"failure_count,omitempty"`
	// IsPenalized reports that the node has not yet run long enough since then to receive optional replicas.
	IsPenalized bool `json:"is_penalized,omitempty"`
	// Alarms are the defects that the node has found in its data, including those repaired in the last day.
	Alarms []cluster.Alarm `json:"alarms,omitempty"`
	// RemovedShardDirectories names kept replicas of removed shards in DataDirectory. They are no element of
	// Status.Problems, because a script that waits for an empty list would never end.
	RemovedShardDirectories []string `json:"removed_shard_directories,omitempty"`
	// MaxFormatVersion is the highest version that the node is known to accept.
	MaxFormatVersion codec.Version `json:"max_format_version"`
}

// Load is the size and traffic of a set of keys. A type's size and traffic are estimates.
type Load struct {
	KeyCount           int64   `json:"key_count"`
	ByteCount          int64   `json:"byte_count"`
	ReadsPerSecond     float64 `json:"reads_per_second"`
	WritesPerSecond    float64 `json:"writes_per_second"`
	FeedBytesPerSecond float64 `json:"feed_bytes_per_second"`
}

// Shard is one replicated database.
type Shard struct {
	ID domain.ShardID `json:"id"`
	// Leader is zero if no leader answers.
	Leader   domain.NodeID   `json:"leader"`
	Replicas []domain.NodeID `json:"replicas"`
	Load
	DiskBytes  int64 `json:"disk_bytes"`
	IsDraining bool  `json:"is_draining"`
	// LogUtilization is the fraction of the time in which the leader applies its log.
	LogUtilization float64 `json:"log_utilization"`
	// CompactRevision exceeds that of the Status after disk pressure has shortened this shard's history.
	CompactRevision domain.Revision `json:"compact_revision"`
}

// Type is one resource type that has keys or traffic.
type Type struct {
	// Name is the resource, such as "pods" or "sandboxes.example.com".
	Name   string           `json:"name"`
	Prefix string           `json:"prefix"`
	Shards []domain.ShardID `json:"shards"`
	Load
	// IsKeyCountStale reports that KeyCount and ByteCount include an earlier count, or lack a shard's.
	IsKeyCountStale bool `json:"is_key_count_stale,omitempty"`
}

// PhaseFencing is the last part of a move before its decision, in which requests to the span wait.
const PhaseFencing = "fencing"

// Move is a transfer of one span that is under way.
type Move struct {
	ID domain.MoveID `json:"id"`
	keyspace.Span
	Source      domain.ShardID `json:"source"`
	Destination domain.ShardID `json:"destination"`
	// Phase is "copying", "fencing", "committed" or "aborted".
	Phase       string `json:"phase"`
	CopiedBytes int64  `json:"copied_bytes"`
	Reason      string `json:"reason"`
}

// Problem is a fault that needs time or an operator.
type Problem struct {
	Description string `json:"description"`
	// AffectedTypes names the resource types whose requests stall or fail, or are at risk.
	AffectedTypes []string `json:"affected_types,omitempty"`
	// IsAdvisory marks a problem despite which it is safe to stop any one node.
	IsAdvisory bool `json:"is_advisory,omitempty"`
	// UnsafeZones names the zones that the cluster needs although each Raft group has a majority without them.
	UnsafeZones []string `json:"unsafe_zones,omitempty"`
}
