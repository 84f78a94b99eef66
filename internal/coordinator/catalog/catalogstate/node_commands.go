package catalogstate

import (
	"cmp"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// BootstrapCluster creates the first state. It is also the founding record that coordinators persist.
type BootstrapCluster struct {
	ClusterID uint64
	KeyPrefix string
	Settings  cluster.Settings
	// Coordinators is sorted by ID.
	Coordinators []cluster.Node
	// FormatVersion is the first value of State.FormatVersion.
	FormatVersion codec.Version `json:",omitempty" since:"3"`
	// TracksLeases is the first value of State.Leases.IsTracked.
	TracksLeases bool `json:",omitempty" since:"5"`
}

// ListReplicas returns the founders of the catalog shard.
func (c BootstrapCluster) ListReplicas() []cluster.Replica {
	replicas := make([]cluster.Replica, len(c.Coordinators))
	for index, node := range c.Coordinators {
		replicas[index] = cluster.Replica{ID: domain.NewReplicaID(uint32(index+1), node.ID), Disk: node.Disk}
	}
	return replicas
}

func (c BootstrapCluster) apply(t *transaction) error {
	if t.ClusterID != 0 {
		return NewError(ErrConflict, "cluster %x already exists", t.ClusterID)
	}
	if c.ClusterID == 0 || len(c.Coordinators) == 0 || len(c.Coordinators) > cluster.MaxSequencerMembers {
		return NewError(ErrInvalid, "a cluster needs an ID and 1 to %d coordinators, not %d", cluster.MaxSequencerMembers, len(c.Coordinators))
	}
	if err := c.Settings.Validate(); err != nil {
		return NewError(ErrInvalid, "%v", err)
	}
	t.ClusterID, t.KeyPrefix, t.Settings, t.FormatVersion = c.ClusterID, c.KeyPrefix, c.Settings, c.FormatVersion
	t.Leases.IsTracked = c.TracksLeases
	for _, node := range c.Coordinators {
		if err := (RegisterNode{Node: node}).apply(t); err != nil {
			return err
		}
	}
	group := cluster.Shard{ID: domain.CatalogShard, Replicas: c.ListReplicas()}
	group.Founders = group.ListVoters()
	t.Shards, t.LastReplicaSerial = []cluster.Shard{group}, uint32(len(group.Replicas))
	t.Sequencer = cluster.Sequencer{Ceiling: 1, IsSealed: true}
	if t.GetFormatVersion() >= codec.Version5 {
		t.Sequencer.Gap = cluster.RevisionGap{Start: cluster.InitialGapStart, End: t.Sequencer.Ceiling + t.GetCeilingStep()}
	}
	return OpenEpoch{}.apply(t)
}

// RegisterNode adds or updates Node, if Node.RegistrationVersion is that of the current record.
// The comparison keeps a delayed registration from restoring an earlier disk.
type RegisterNode struct {
	Node cluster.Node
}

func (c RegisterNode) apply(t *transaction) error {
	node := c.Node
	if node.ID == 0 || len(node.Roles) == 0 {
		return NewError(ErrInvalid, "node %d needs a positive ID and at least one role", node.ID)
	}
	node.IsDraining, node.RegistrationVersion = false, t.Version
	index, found := slices.BinarySearchFunc(t.Nodes, node.ID, func(n cluster.Node, id domain.NodeID) int { return cmp.Compare(n.ID, id) })
	if !found {
		t.Nodes = slices.Concat(t.Nodes[:index], []cluster.Node{node}, t.Nodes[index:])
		return nil
	}
	current := t.Nodes[index]
	if current.RegistrationVersion != c.Node.RegistrationVersion {
		return NewError(ErrConflict, "node %d registered again at version %d", node.ID, current.RegistrationVersion)
	}
	node.IsDraining, node.SlowResource, node.Failures, node.StoppedID = current.IsDraining, current.SlowResource, current.Failures, current.StoppedID
	t.Nodes = slices.Clone(t.Nodes)
	t.Nodes[index] = node
	return nil
}

// SetNodeDraining sets or clears Node.IsDraining.
type SetNodeDraining struct {
	Node       domain.NodeID
	IsDraining bool
}

func (c SetNodeDraining) apply(t *transaction) error {
	return t.editNode(c.Node, func(node *cluster.Node) { node.IsDraining = c.IsDraining })
}

// editNode passes edit a private copy of a node, installed in the state.
func (t *transaction) editNode(id domain.NodeID, edit func(*cluster.Node)) error {
	t.Nodes = slices.Clone(t.Nodes)
	node := t.FindNode(id)
	if node == nil {
		return NewError(ErrInvalid, "node %d is not registered", id)
	}
	edit(node)
	return nil
}

// maxRemovedNodeCount bounds State.RemovedNodes.
const maxRemovedNodeCount = 64

// RemoveNode forgets a node that hosts no replica. The node registers again if it restarts.
type RemoveNode struct {
	Node domain.NodeID
}

func (c RemoveNode) apply(t *transaction) error {
	if t.FindNode(c.Node) == nil {
		return NewError(ErrInvalid, "node %d is not registered", c.Node)
	}
	for _, shard := range t.Shards {
		if slices.ContainsFunc(shard.Replicas, func(r cluster.Replica) bool { return r.ID.GetNode() == c.Node }) {
			return NewError(ErrConflict, "node %d still hosts a replica of shard %d; drain the node first", c.Node, shard.ID)
		}
	}
	if slices.ContainsFunc(t.Sequencer.Members, func(m cluster.SequencerMember) bool { return m.Node == c.Node }) {
		return NewError(ErrConflict, "node %d is still a member of sequencer epoch %d; retry after the epoch change", c.Node, t.Sequencer.Epoch)
	}
	t.Nodes = slices.DeleteFunc(slices.Clone(t.Nodes), func(n cluster.Node) bool { return n.ID == c.Node })
	t.process = &RecordProcess{Node: c.Node}
	if t.GetFormatVersion() >= codec.Version5 {
		t.RemovedNodes = append([]domain.NodeID{c.Node}, t.RemovedNodes[:min(len(t.RemovedNodes), maxRemovedNodeCount-1)]...)
	}
	return nil
}

// UpdateSettings changes the settings whose fields are not nil.
type UpdateSettings struct {
	ReplicaCount      *int
	MinRetention      *time.Duration
	MaxHistoryAge     *time.Duration
	IsBalancerEnabled *bool
}

func (c UpdateSettings) apply(t *transaction) error {
	assignIfSet(&t.Settings.ReplicaCount, c.ReplicaCount)
	assignIfSet(&t.Settings.MinRetention, c.MinRetention)
	assignIfSet(&t.Settings.MaxHistoryAge, c.MaxHistoryAge)
	assignIfSet(&t.Settings.IsBalancerEnabled, c.IsBalancerEnabled)
	if err := t.Settings.Validate(); err != nil {
		return NewError(ErrInvalid, "%v", err)
	}
	t.advanceCompaction()
	return nil
}

func assignIfSet[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}

// Code implements codec.Coder.
func (c *BootstrapCluster) Code(codec *codec.Codec) { codec.CodeJSON(c) }
