package cluster

import (
	"fmt"
	"time"
)

// Settings are the cluster-wide options that an operator can change at run time.
type Settings struct {
	// ReplicaCount is the number of voters of each new shard.
	ReplicaCount int `json:"replica_count"`
	// InitialShardCount is the number of shards that the controller creates in a new cluster.
	InitialShardCount int `json:"initial_shard_count"`
	// InitialStorageNodeCount is the number of storage nodes that must register before the
	// controller creates the first shards. Values below ReplicaCount mean ReplicaCount.
	InitialStorageNodeCount int `json:"initial_storage_node_count"`
	// MinRetention is the age that a revision must reach before a Compact call discards the
	// history below it. With zero, Compact takes effect immediately.
	MinRetention time.Duration `json:"min_retention"`
	// MaxHistoryAge is the age at which history is compacted without a Compact call. Zero means
	// no limit. Values below MinRetention mean MinRetention.
	MaxHistoryAge time.Duration `json:"max_history_age"`
	// IsBalancerEnabled lets the controller move spans by load and size.
	IsBalancerEnabled bool `json:"is_balancer_enabled"`
}

// NewDefaultSettings returns the settings of a new cluster.
func NewDefaultSettings() Settings {
	return Settings{
		ReplicaCount: 3, InitialShardCount: 1,
		MinRetention: 30 * time.Minute, MaxHistoryAge: 2 * time.Hour, IsBalancerEnabled: true,
	}
}

// Validate returns an error that names the first invalid setting.
func (s Settings) Validate() error {
	switch {
	case s.ReplicaCount != 1 && s.ReplicaCount != 3 && s.ReplicaCount != 5:
		return fmt.Errorf("replica count is %d; use 1, 3 or 5", s.ReplicaCount)
	case s.InitialShardCount < 0 || s.InitialStorageNodeCount < 0:
		return fmt.Errorf("initial shard count %d and initial storage node count %d must not be negative",
			s.InitialShardCount, s.InitialStorageNodeCount)
	case s.MinRetention < 0 || s.MaxHistoryAge < 0:
		return fmt.Errorf("minimum retention %v and maximum history age %v must not be negative", s.MinRetention, s.MaxHistoryAge)
	}
	return nil
}
