package node

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rovana-cloud/kshard/internal/cluster"
	"github.com/rovana-cloud/kshard/internal/mvcc"
	"github.com/rovana-cloud/kshard/internal/replication"
	"github.com/rovana-cloud/kshard/internal/shard"
	"github.com/rovana-cloud/kshard/internal/wire"
)

const (
	defaultCacheBytes       = 1 << 20
	defaultMemTableBytes    = 256 << 10
	maxCatalogMemTableBytes = 4 << 20
	// storageWitnessCount is the number of storage nodes that witness a coordinator's disk.
	storageWitnessCount = 3
	// keyPrefixKey records the cluster's key prefix, which replicas need before the catalog answers.
	keyPrefixKey = "node/key-prefix"
)

func (n *Node) startStorage() (err error) {
	hostOptions := n.options.Replication
	hostOptions.FS, hostOptions.Directory = n.options.FS, n.options.Directory
	hostOptions.NewMachine, hostOptions.NewPebbleOptions, hostOptions.ListWitnesses = n.newMachine, n.newPebbleOptions, n.listWitnesses
	if n.Host, err = replication.NewHost(n.Loop, hostOptions); err != nil {
		return err
	}
	if stored := n.Host.GetValue(keyPrefixKey); stored != nil {
		if err := n.checkKeyPrefix(string(stored)); err != nil {
			return err
		}
	}
	n.blockCache = pebble.NewCache(cmp.Or(n.options.BlockCacheBytes, defaultCacheBytes))
	// The service also runs on a node that has lost the storage role, until its replicas have moved.
	shardOptions := n.options.Shard
	shardOptions.KeyPrefix, shardOptions.Cache = n.options.KeyPrefix, mvcc.NewCache(cmp.Or(n.options.ValueCacheBytes, defaultCacheBytes))
	n.service = shard.NewService(n.Loop, n.Host, n.View, n.Sequencer, n.Shards, shardOptions)
	return nil
}

func (n *Node) saveKeyPrefix() {
	if n.Host.GetDisk() != 0 && n.Host.GetValue(keyPrefixKey) == nil {
		n.Host.SetValue(keyPrefixKey, []byte(n.options.KeyPrefix), nil)
	}
}

func (n *Node) newMachine(group *replication.Group, db *pebble.DB, seed []byte) (replication.Machine, error) {
	if group.Shard == wire.CatalogShard {
		return n.Catalog.NewMachine(group, db)
	}
	return n.service.NewMachine(group, db, seed)
}

func (n *Node) newPebbleOptions(id wire.ShardID) *pebble.Options {
	memTableBytes := cmp.Or(n.options.MemTableBytes, defaultMemTableBytes)
	if id == wire.CatalogShard {
		memTableBytes = min(memTableBytes, maxCatalogMemTableBytes)
	}
	options := mvcc.NewPebbleOptions(n.blockCache, uint64(memTableBytes))
	options.FS = mvcc.NewBufferedFS(n.options.FS)
	if n.options.AdjustPebbleOptions != nil {
		n.options.AdjustPebbleOptions(options)
	}
	return options
}

// listWitnesses returns the coordinators and, for a coordinator, a few storage nodes. It includes
// configured nodes, since the view is empty when the disk is checked.
func (n *Node) listWitnesses() []wire.NodeID {
	var witnesses []wire.NodeID
	for _, nodes := range [][]cluster.Node{n.options.Nodes, n.View.GetState().Nodes} {
		remainingCount := 0
		if n.self.HasRole(cluster.RoleCoordinator) {
			remainingCount = storageWitnessCount
		}
		for index := range nodes {
			if node := &nodes[index]; node.HasRole(cluster.RoleCoordinator) {
				witnesses = append(witnesses, node.ID)
			} else if remainingCount > 0 && node.HasRole(cluster.RoleStorage) {
				witnesses, remainingCount = append(witnesses, node.ID), remainingCount-1
			}
		}
	}
	slices.Sort(witnesses)
	return slices.Compact(witnesses)
}
