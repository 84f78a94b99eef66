package catalogstate

import (
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// maxVoterCount bounds the replicas of a group that are not leaving.
const maxVoterCount = cluster.MaxSequencerMembers

// AddShards creates one shard for each element of Nodes, with consecutive IDs from FirstID.
// Result.Value is FirstID.
type AddShards struct {
	// FirstID must be State.LastShardID + 1.
	FirstID domain.ShardID
	// Nodes lists the storage nodes of each new shard.
	Nodes [][]domain.NodeID
	// Routing is the initial routing table, allowed only while State.Routing is empty. By default
	// the first shard of a cluster owns all keys.
	Routing keyspace.Table
	// CreationToken lets the caller recognize the new shards after a lost reply.
	CreationToken  uint64
	HasPinnedNodes bool `json:",omitempty" since:"3"`
}

func (c AddShards) apply(t *transaction) error {
	switch {
	case len(c.Nodes) == 0:
		return NewError(ErrInvalid, "the list of new shards is empty")
	case c.FirstID != t.LastShardID+1:
		return NewError(ErrConflict, "the next shard ID is %d, not %d", t.LastShardID+1, c.FirstID)
	case len(t.Routing) > 0 && len(c.Routing) > 0:
		return NewError(ErrConflict, "the cluster already has a routing table")
	case len(t.Routing) == 0 && len(c.Routing) == 0:
		c.Routing = keyspace.Table{{Shard: c.FirstID}}
	}
	t.Shards = slices.Clone(t.Shards)
	for _, nodes := range c.Nodes {
		if len(nodes) == 0 {
			return NewError(ErrInvalid, "shard %d needs at least one node", t.LastShardID+1)
		}
		t.LastShardID++
		shard := cluster.Shard{ID: t.LastShardID, CreationToken: c.CreationToken, HasPinnedNodes: c.HasPinnedNodes}
		for _, node := range nodes {
			if err := t.addReplica(&shard, node); err != nil {
				return err
			}
		}
		shard.Founders = shard.ListVoters()
		t.Shards = append(t.Shards, shard)
	}
	t.value = uint64(c.FirstID)
	if len(c.Routing) == 0 {
		return nil
	}
	return t.setInitialRouting(c.Routing)
}

func (t *transaction) setInitialRouting(table keyspace.Table) error {
	start := ""
	for index, route := range table {
		if route.Start != start || route.IsEmpty() || (route.End == "") != (index == len(table)-1) {
			return NewError(ErrInvalid, "route %v breaks the routing table, whose spans must be adjacent and cover all keys", route.Span)
		}
		if _, err := t.getDataShard(route.Shard); err != nil {
			return err
		}
		start = route.End
	}
	for _, route := range table.Partition(keyspace.Span{}) {
		shard := t.FindShard(route.Shard)
		shard.InitialSpans = append(shard.InitialSpans, route.Span)
	}
	t.Routing = table
	return nil
}

// getDataShard returns a shard other than the catalog.
func (t *transaction) getDataShard(id domain.ShardID) (*cluster.Shard, error) {
	if shard := t.FindShard(id); shard != nil && id != domain.CatalogShard {
		return shard, nil
	}
	return nil, NewError(ErrInvalid, "shard %d does not exist", id)
}

// editShard returns a private copy of a shard or of the catalog group, installed in the state.
func (t *transaction) editShard(id domain.ShardID) (*cluster.Shard, error) {
	t.Shards = slices.Clone(t.Shards)
	shard := t.FindShard(id)
	if shard == nil {
		return nil, NewError(ErrInvalid, "shard %d does not exist", id)
	}
	shard.Replicas = slices.Clone(shard.Replicas)
	return shard, nil
}

func (t *transaction) addReplica(shard *cluster.Shard, id domain.NodeID) error {
	role := cluster.RoleStorage
	if shard.ID == domain.CatalogShard {
		role = cluster.RoleCoordinator
	}
	node := t.FindNode(id)
	switch {
	case node == nil || !node.HasRole(role) || node.Disk == 0:
		return NewError(ErrInvalid, "node %d is not a registered %s node with a disk", id, role)
	case len(shard.ListVoters()) >= maxVoterCount:
		return NewError(ErrConflict, "shard %d already has %d replicas", shard.ID, maxVoterCount)
	case t.LastReplicaSerial == math.MaxUint32:
		return NewError(ErrConflict, "all replica serial numbers are used")
	}
	if slices.ContainsFunc(shard.Replicas, func(r cluster.Replica) bool { return r.ID.GetNode() == id && !r.IsLeaving }) {
		return NewError(ErrConflict, "node %d already hosts a replica of shard %d", id, shard.ID)
	}
	// A disk holds one replica of a shard. A leaving one is there if an earlier disk has been put
	// back; its state is intact, so it stays.
	if index := slices.IndexFunc(shard.Replicas, func(r cluster.Replica) bool { return r.ID.GetNode() == id && r.Disk == node.Disk }); index >= 0 {
		shard.Replicas[index].IsLeaving, t.value = false, uint64(shard.Replicas[index].ID)
		return nil
	}
	t.LastReplicaSerial++
	replica := cluster.Replica{ID: domain.NewReplicaID(t.LastReplicaSerial, id), Disk: node.Disk}
	shard.Replicas, t.value = append(shard.Replicas, replica), uint64(replica.ID)
	return nil
}

// SetShardDraining sets or clears Shard.IsDraining. A draining shard receives no new moves.
type SetShardDraining struct {
	Shard      domain.ShardID
	IsDraining bool
}

func (c SetShardDraining) apply(t *transaction) error {
	t.Shards = slices.Clone(t.Shards)
	shard, err := t.getDataShard(c.Shard)
	if err != nil {
		return err
	}
	shard.IsDraining = c.IsDraining
	if !c.IsDraining {
		return nil
	}
	for _, rule := range t.Rules {
		if slices.Contains(rule.Shards, c.Shard) {
			return NewError(ErrConflict, "the rule for %q names shard %d; change the rule first", rule.Prefix, c.Shard)
		}
	}
	if !slices.ContainsFunc(t.Shards[1:], func(other cluster.Shard) bool { return !other.IsDraining }) {
		return NewError(ErrConflict, "no shard would remain to take the keys of shard %d; add a shard first", c.Shard)
	}
	return nil
}

// DrainShard takes Shard out of every rule and marks it as draining.
type DrainShard struct {
	_     struct{} `since:"4"`
	Shard domain.ShardID
}

func (c DrainShard) apply(t *transaction) error {
	for _, rule := range slices.Clone(t.Rules) {
		if !slices.Contains(rule.Shards, c.Shard) {
			continue
		}
		step := ReplaceRules{Span: rule.GetSpan()}
		if rule.Shards = slices.DeleteFunc(slices.Clone(rule.Shards), func(id domain.ShardID) bool { return id == c.Shard }); len(rule.Shards) > 0 {
			step.Rules = append(step.Rules, rule)
		}
		if err := step.apply(t); err != nil {
			return err
		}
	}
	return SetShardDraining{Shard: c.Shard, IsDraining: true}.apply(t)
}

// RemoveShard deletes a draining shard that owns no span and takes part in no move.
type RemoveShard struct {
	Shard domain.ShardID
}

func (c RemoveShard) apply(t *transaction) error {
	shard, err := t.getDataShard(c.Shard)
	switch {
	case err != nil:
		return err
	case !shard.IsDraining || slices.ContainsFunc(t.Routing, func(r keyspace.Route) bool { return r.Shard == c.Shard }):
		return NewError(ErrConflict, "shard %d is not drained; drain it first", c.Shard)
	}
	// An empty shard may be unreachable for good. Its part of a decided move is only cleanup.
	if move := t.FindActiveMove(c.Shard); move != nil {
		if err := (FinishMove{Move: move.ID, Shard: c.Shard}).apply(t); err != nil {
			return err
		}
	}
	t.Shards = slices.DeleteFunc(slices.Clone(t.Shards), func(s cluster.Shard) bool { return s.ID == c.Shard })
	return nil
}

// ReplaceReplica marks Old as leaving and adds a replica on Node's current disk, in a shard or in
// the catalog group. A zero Old only adds and a zero Node only removes. Result.Value is the new
// ReplicaID.
type ReplaceReplica struct {
	Shard domain.ShardID
	Old   domain.ReplicaID
	Node  domain.NodeID
}

func (c ReplaceReplica) apply(t *transaction) error {
	shard, err := t.editShard(c.Shard)
	if err != nil {
		return err
	}
	if c.Old != 0 {
		index := slices.IndexFunc(shard.Replicas, func(r cluster.Replica) bool { return r.ID == c.Old && !r.IsLeaving })
		if index < 0 {
			return NewError(ErrConflict, "replica %x of shard %d is absent or already leaving", c.Old, c.Shard)
		}
		shard.Replicas[index].IsLeaving = true
	}
	if c.Node != 0 {
		if err = t.addReplica(shard, c.Node); err == nil && t.value == uint64(c.Old) {
			return NewError(ErrConflict, "replica %x of shard %d cannot replace itself", c.Old, c.Shard)
		}
		return err
	}
	if len(shard.ListVoters()) == 0 {
		return NewError(ErrConflict, "replica %x is the last one of shard %d", c.Old, c.Shard)
	}
	return nil
}

// DropReplica forgets a leaving replica, which makes its node delete the data. Execute it only
// after the group has removed the replica. It does nothing if the replica is absent.
type DropReplica struct {
	Shard   domain.ShardID
	Replica domain.ReplicaID
}

func (c DropReplica) apply(t *transaction) error {
	shard, err := t.editShard(c.Shard)
	if err != nil {
		return err
	}
	if slices.Contains(shard.ListVoters(), c.Replica) {
		return NewError(ErrConflict, "replica %x of shard %d is not leaving", c.Replica, c.Shard)
	}
	if slices.ContainsFunc(shard.Replicas, func(r cluster.Replica) bool { return r.ID == c.Replica && r.IsWitness }) {
		return NewError(ErrConflict, "replica %x of the catalog is still a witness", c.Replica)
	}
	shard.Replicas = slices.DeleteFunc(shard.Replicas, func(r cluster.Replica) bool { return r.ID == c.Replica })
	return nil
}
