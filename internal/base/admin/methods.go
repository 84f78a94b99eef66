package admin

import (
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// The controller's methods, with their request and reply bodies.
const (
	MethodStatus      = "status"       // StatusRequest, Status
	MethodSplit       = "split"        // SplitRequest, Goal
	MethodMove        = "move"         // MoveRequest, Goal
	MethodCancel      = "cancel"       // CancelRequest, CancelReply
	MethodProgress    = "progress"     // Goal, Progress
	MethodAddShard    = "shard.add"    // AddShardRequest, Goal
	MethodRemoveShard = "shard.remove" // ShardRequest, Goal
	MethodDrainNode   = "node.drain"   // NodeRequest, Goal
	MethodRemoveNode  = "node.remove"  // NodeRequest, Goal
	MethodSetRule     = "rule.set"     // SetRuleRequest, Goal
	MethodClearRules  = "rule.clear"   // ClearRulesRequest, []Rule that were cleared
	MethodListRules   = "rule.list"    // none, []Rule
	MethodSetBalancer = "balancer.set" // BalancerRequest, none
	MethodSettings    = "settings"     // SettingsRequest, Settings

	MethodFinishUpgrade = "upgrade.finish" // none, the active codec.Version
)

// readOnlyMethods need no CallID, because they change nothing or are idempotent. Every other method gets one, also a future one.
var readOnlyMethods = []string{MethodStatus, MethodProgress, MethodListRules, MethodListIndexes, MethodFindRevision, MethodFindAge, MethodTop, MethodErase}

// NeedsCallID reports whether a call of method may change the cluster.
func NeedsCallID(method string) bool { return !slices.Contains(readOnlyMethods, method) }

// NeedsStartVersion reports whether a late call of method with body must expire, or could revert a later command.
// That holds for each change of an operator, also a future one.
func NeedsStartVersion(method string, body any) bool {
	return NeedsCallID(method) && method != MethodRecordBackup && body != SettingsRequest{}
}

// StatusRequest selects the detail of a Status.
type StatusRequest struct {
	// WithKeyCounts scans the shards for the number of keys of each type. Without it, those
	// figures date from the last such scan.
	WithKeyCounts bool `json:"with_key_counts,omitempty"`
	// AwaitsHeartbeats reports every node that sends no heartbeat during the call, which then takes about
	// a second. Without it, a gateway that has just stopped counts as live for 5 seconds. It also reports the nodes that are loading their caches.
	AwaitsHeartbeats bool `json:"awaits_heartbeats,omitempty"`
}

// SplitRequest divides Target into parts on distinct shards. Exactly one of At and Parts is set.
type SplitRequest struct {
	Target Target `json:"target"`
	// At lists the namespaces that each start a part.
	At []string `json:"at,omitempty"`
	// AtKeys lists the keys that each start a part.
	AtKeys []string `json:"at_keys,omitempty"`
	// Parts is the number of parts of about equal size.
	Parts int `json:"parts,omitempty"`
	// AllowsUnsafeSplit accepts rules that divide an indivisible type.
	AllowsUnsafeSplit bool `json:"allows_unsafe_split,omitempty"`
}

// MoveRequest moves Target to one shard.
type MoveRequest struct {
	Target Target         `json:"target"`
	To     domain.ShardID `json:"to"`
	// AllowsUnsafeSplit accepts rules that divide an indivisible type.
	AllowsUnsafeSplit bool `json:"allows_unsafe_split,omitempty"`
}

// CancelRequest stops unfinished work. Exactly one field is set.
type CancelRequest struct {
	// Target selects the moves and unmet rules that overlap it.
	Target *Target `json:"target,omitempty"`
	// Shard selects the removal of a shard.
	Shard domain.ShardID `json:"shard,omitempty"`
	// Node selects the drain and the penalty of a node.
	Node domain.NodeID `json:"node,omitempty"`
}

// CancelReply describes each piece of work that was cancelled.
type CancelReply struct {
	Cancelled []string `json:"cancelled"`
}

// AddShardRequest creates an empty shard.
type AddShardRequest struct {
	// Token is a random number that makes a repeated request return the same shard.
	Token uint64 `json:"token"`
	// Nodes hosts the replicas. If it is empty, the controller selects the nodes.
	Nodes []domain.NodeID `json:"nodes,omitempty"`
	// ReplicaCount is zero for the cluster's default.
	ReplicaCount int `json:"replica_count,omitempty"`
}

// ShardRequest names a shard.
type ShardRequest struct {
	Shard domain.ShardID `json:"shard"`
}

// NodeRequest names a node.
type NodeRequest struct {
	Node domain.NodeID `json:"node"`
}

// The kinds of placement rule.
const (
	// RulePin keeps a span on the listed shards.
	RulePin = "pin"
	// RuleReserve is RulePin, and also keeps all other keys off those shards.
	RuleReserve = "reserve"
	// RuleSpread keeps a span on a number of shards.
	RuleSpread = "spread"
)

// SetRuleRequest replaces the rules inside Target with one rule.
type SetRuleRequest struct {
	Target Target `json:"target"`
	Kind   string `json:"kind"`
	// Shards belongs to RulePin and RuleReserve.
	Shards []domain.ShardID `json:"shards,omitempty"`
	// ShardCount belongs to RuleSpread.
	ShardCount int `json:"shard_count,omitempty"`
	// AllowsUnsafeSplit accepts rules that divide an indivisible type.
	AllowsUnsafeSplit bool `json:"allows_unsafe_split,omitempty"`
}

// ClearRulesRequest removes the rules inside Target, or all rules if Target is nil.
type ClearRulesRequest struct {
	Target *Target `json:"target,omitempty"`
	// AllowsUnsafeSplit accepts rules that divide an indivisible type.
	AllowsUnsafeSplit bool `json:"allows_unsafe_split,omitempty"`
}

// Rule is a constraint on placement.
type Rule struct {
	keyspace.Span
	Kind       string           `json:"kind"`
	Shards     []domain.ShardID `json:"shards,omitempty"`
	ShardCount int              `json:"shard_count,omitempty"`
	// IsSatisfied reports whether the routing table complies with the rule.
	IsSatisfied bool `json:"is_satisfied"`
}

// BalancerRequest switches the balancer on or off.
type BalancerRequest struct {
	IsEnabled bool `json:"is_enabled"`
}

// SettingsRequest changes the settings whose fields are not nil.
type SettingsRequest struct {
	ReplicaCount  *int           `json:"replicas,omitempty"`
	MinRetention  *time.Duration `json:"min_retention,omitempty"`
	MaxHistoryAge *time.Duration `json:"max_history_age,omitempty"`
}

// Settings is the output of `kshard settings --output json`. Names and durations are spelled as in
// the cluster file.
type Settings struct {
	MinRetention      string `json:"min_retention"`
	MaxHistoryAge     string `json:"max_history_age"`
	ReplicaCount      int    `json:"replicas"`
	IsBalancerEnabled bool   `json:"balancer"`
	// Warnings describe where the cluster does not follow a setting.
	Warnings []string `json:"warnings,omitempty"`
}

// Goal is the end state of an accepted command. The controller works toward it whether or not a
// client is waiting. Besides Warnings, one field is set.
type Goal struct {
	// Rules are satisfied.
	Rules []Rule `json:"rules,omitempty"`
	// AddedShard has a leader.
	AddedShard domain.ShardID `json:"added_shard,omitempty"`
	// RemovedShard no longer exists.
	RemovedShard domain.ShardID `json:"removed_shard,omitempty"`
	// DrainedNode hosts no replica.
	DrainedNode domain.NodeID `json:"drained_node,omitempty"`
	// RemovedNode no longer exists.
	RemovedNode domain.NodeID `json:"removed_node,omitempty"`
	// Index is complete on all shards.
	Index *domain.Index `json:"index,omitempty"`
	// GatewayCatalogVersion has reached every live gateway.
	GatewayCatalogVersion uint64 `json:"gateway_catalog_version,omitempty"`
	// NeedsStartVersion makes a ping request Progress.StartVersion.
	NeedsStartVersion bool `json:"needs_start_version,omitempty"`
	// Warnings describe what the operator may not expect of the command.
	Warnings []string `json:"warnings,omitempty"`
}

// Progress is the distance to a Goal. A goal that was cancelled or replaced yields an error.
type Progress struct {
	IsDone bool `json:"is_done"`
	// Remaining summarizes the work that is left.
	Remaining string `json:"remaining,omitempty"`
	Moves     []Move `json:"moves,omitempty"`
	// Obstacles lists the conditions that currently prevent progress.
	Obstacles []string `json:"obstacles,omitempty"`
	// CatalogVersion is the current one. It answers the zero Goal, which is a client's ping.
	CatalogVersion uint64 `json:"catalog_version,omitempty"`
	// StartVersion is a catalog version that the ping has created. It is zero before format version 5.
	StartVersion uint64 `json:"start_version,omitempty"`
}
