package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
	"github.com/rovana-cloud/kshard/internal/raftgroup"
	"github.com/rovana-cloud/kshard/internal/raftgroup/rafthost"
	"github.com/rovana-cloud/kshard/internal/raftgroup/raftstore"
	"github.com/rovana-cloud/kshard/internal/replica"
	"github.com/rovana-cloud/kshard/internal/server/erasure"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc"
	"github.com/rovana-cloud/kshard/internal/storage/mvcc/versioncache"
	"github.com/rovana-cloud/kshard/internal/witness"
)

const defaultCacheBytes = 1 << 20

func (n *Node) startStorage() (err error) {
	hostOptions := n.options.Replication
	hostOptions.FS, hostOptions.Directory = n.options.FS, n.options.Directory
	hostOptions.GetCoordinatorLatency = func() time.Duration { return n.monitor.GetCoordinatorLatency() }
	hostOptions.GetRelay = n.Sequencer.GetRelay
	hostOptions.NewMachine, hostOptions.NewPebbleOptions, hostOptions.GetWitnesses = n.newMachine, n.newPebbleOptions, n.newWitnessCache()
	hostOptions.OpenDetachedMachine = func(_ domain.ShardID, db *engine.DB, seed []byte) (raftstore.DetachedMachine, error) {
		return replica.OpenDetachedMachine(db, seed, replica.Options{KeyPrefix: n.options.KeyPrefix, BlockKeyCount: n.options.Shard.BlockKeyCount})
	}
	hostOptions.FetchCatalogVersion = func(task *eventloop.Task) (uint64, error) {
		result, err := n.Catalog.Execute(task, catalogstate.ReserveRevisions{}) // It changes nothing.
		return result.Version, err
	}
	if n.Host, err = rafthost.NewHost(n.Loop, hostOptions); err != nil {
		return err
	}
	if stored := n.Host.GetValue(replica.KeyPrefixKey); stored != nil {
		if err := n.checkKeyPrefix(keyspace.ParsePrefix(string(stored))); err != nil {
			return err
		}
	}
	n.blockCache = engine.NewBlockCache(cmp.Or(n.options.BlockCacheBytes, defaultCacheBytes))
	// The service also runs on a node that has lost the storage role, until its replicas have moved.
	shardOptions := n.options.Shard
	shardOptions.KeyPrefix, shardOptions.Cache = n.options.KeyPrefix, versioncache.NewCache(cmp.Or(n.options.ValueCacheBytes, defaultCacheBytes), n.options.CacheSeed)
	n.service = replica.NewService(n.Loop, n.Host, n.View, n.Sequencer, n.Shards, shardOptions)
	erasure.StartEraser(n.Loop, n.View, n.Host, n.service)
	return nil
}

// checkReplicas fails while a replica on a suspect disk waits for its peers.
func (n *Node) checkReplicas() error {
	if shards := n.Host.ListWaitingShards(); len(shards) > 0 {
		return fmt.Errorf("the disk may lack acknowledged writes, so the replicas of shards %v wait for their peers", shards)
	}
	return nil
}

func (n *Node) saveKeyPrefix() {
	if n.Host.GetDisk() != 0 && n.Host.GetValue(replica.KeyPrefixKey) == nil {
		n.Host.SetValue(replica.KeyPrefixKey, []byte(cmp.Or(n.options.KeyPrefix, "/")), nil)
	}
}

func (n *Node) newMachine(group *raftgroup.Group, db *engine.DB, seed []byte) (raftgroup.Machine, error) {
	if group.Shard == domain.CatalogShard {
		return n.Catalog.NewMachine(group, db)
	}
	return n.service.NewMachine(group, db, seed)
}

func (n *Node) newPebbleOptions(domain.ShardID) *engine.Options {
	options := mvcc.NewPebbleOptions(n.blockCache)
	options.FS = mvcc.NewBufferedFS(n.options.FS)
	if n.options.AdjustPebbleOptions != nil {
		n.options.AdjustPebbleOptions(options)
	}
	return options
}

// newWitnessCache returns a function that returns the witnesses of the current view. Each commit may call it.
func (n *Node) newWitnessCache() func() witness.Members {
	var state *cluster.State
	var witnesses witness.Members
	return func() witness.Members {
		if state != n.View.GetState() || state.Version == 0 {
			state, witnesses = n.View.GetState(), n.getWitnesses()
		}
		return witnesses
	}
}

// getWitnesses takes the witnesses from the catalog, since a cluster file may be partial or out of
// date. Only a coordinator falls back on that file, until it has a founding record, which omits the spares.
func (n *Node) getWitnesses() (witnesses witness.Members) {
	state := n.View.GetState()
	witnesses.CatalogVersion, witnesses.Coordinators = state.Version, state.ListWitnessCoordinators()
	if state.Version == 0 {
		witnesses.IsIncomplete = !n.self.HasRole(cluster.RoleCoordinator)
		for _, node := range n.options.Nodes {
			if node.HasRole(cluster.RoleCoordinator) {
				witnesses.Coordinators = append(witnesses.Coordinators, node.ID)
			}
		}
		if slices.Sort(witnesses.Coordinators); n.Catalog != nil && len(n.Catalog.ListFounders()) > 0 {
			witnesses.Coordinators = n.Catalog.ListFounders()
		}
	}
	if catalog := state.FindShard(domain.CatalogShard); catalog != nil {
		for _, member := range catalog.Replicas {
			switch id := member.ID.GetNode(); {
			case slices.Contains(witnesses.Coordinators, id):
			case member.IsLeaving:
				witnesses.LeavingCoordinators = append(witnesses.LeavingCoordinators, id)
			default:
				witnesses.JoiningCoordinators = append(witnesses.JoiningCoordinators, id)
			}
		}
	}
	if slices.Equal(witnesses.Coordinators, []domain.NodeID{n.self.ID}) {
		for _, node := range state.Nodes {
			if node.HasRole(cluster.RoleStorage) && node.ID != n.self.ID && !isDrained(state, node) {
				witnesses.StorageNodes = append(witnesses.StorageNodes, node.ID)
			}
		}
		witnesses.UnlistedNodes = n.listUnlistedNodes(state, witnesses.StorageNodes)
	}
	return witnesses
}

// listUnlistedNodes returns the other configured nodes with a disk, without the storageNodes that are no coordinators. A node that state has drained or removed
// may have joined again since, so it is omitted only if storageNodes can report the later writes.
func (n *Node) listUnlistedNodes(state *cluster.State, storageNodes []domain.NodeID) (unlisted []domain.NodeID) {
	for _, node := range n.options.Nodes {
		isRetired := slices.Contains(state.RemovedNodes, node.ID)
		if registered := state.FindNode(node.ID); registered != nil {
			isRetired = isDrained(state, *registered)
		}
		isUnlisted := node.HasRole(cluster.RoleCoordinator) || node.HasRole(cluster.RoleStorage) && !slices.Contains(storageNodes, node.ID)
		if isUnlisted && (!isRetired || len(storageNodes) == 0) && node.ID != n.self.ID {
			unlisted = append(unlisted, node.ID)
		}
	}
	return unlisted
}

// isDrained reports whether the operator may have stopped node for good.
func isDrained(state *cluster.State, node cluster.Node) bool {
	return node.IsDraining && !slices.ContainsFunc(state.Shards, func(shard cluster.Shard) bool { return shard.HasReplicaOn(node.ID) })
}
