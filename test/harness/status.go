package harness

import "slices"

// Node roles, as `kshard status` prints them.
const (
	RoleCoordinator = "coordinator"
	RoleStorage     = "storage"
	RoleGateway     = "gateway"
)

// Status is the documented part of the output of `kshard status --output json`.
type Status struct {
	Nodes    []Node    `json:"nodes"`
	Shards   []Shard   `json:"shards"`
	Spans    []Span    `json:"spans"`
	Problems []Problem `json:"problems"`
}

// Problem is a fault that needs time or an operator.
type Problem struct {
	Description string `json:"description"`
}

// Node is one process of a cluster.
type Node struct {
	ID            uint64   `json:"id"`
	PID           int      `json:"pid"`
	Roles         []string `json:"roles"`
	PeerAddress   string   `json:"peer_address"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

// Shard is one replicated database. Leader and Replicas are node IDs; Leader is 0 when unknown.
type Shard struct {
	ID       uint64   `json:"id"`
	Leader   uint64   `json:"leader"`
	Replicas []uint64 `json:"replicas"`
}

// Span is the key range [Start, End) and the shard that owns it. An empty End is unbounded.
type Span struct {
	Start string `json:"start"`
	End   string `json:"end"`
	Shard uint64 `json:"shard"`
}

// GetNodesWithRole returns the nodes that have the role.
func (s Status) GetNodesWithRole(role string) []Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node Node) bool { return !slices.Contains(node.Roles, role) })
}

// GetShard returns the shard with the ID, or the zero Shard.
func (s Status) GetShard(shardID uint64) Shard {
	for _, shard := range s.Shards {
		if shard.ID == shardID {
			return shard
		}
	}
	return Shard{}
}

// GetShardIDsOfKeys returns the sorted, distinct IDs of the shards that own the keys.
func (s Status) GetShardIDsOfKeys(keys ...string) []uint64 {
	var shardIDs []uint64
	for _, span := range s.Spans {
		isInSpan := func(key string) bool { return span.Start <= key && (span.End == "" || key < span.End) }
		if slices.ContainsFunc(keys, isInSpan) {
			shardIDs = append(shardIDs, span.Shard)
		}
	}
	slices.Sort(shardIDs)
	return slices.Compact(shardIDs)
}
