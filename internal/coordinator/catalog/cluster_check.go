package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/failpoint"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

const (
	// maxReferenceStorageCount bounds the storage nodes to which every starting node connects.
	maxReferenceStorageCount = 6
	// replacementWriteTimeout bounds how long a stalled disk delays the halt of a replaced node.
	replacementWriteTimeout = 2 * time.Second
)

// ErrForeignCluster halts a node that belongs to another cluster than the nodes of its cluster file.
var ErrForeignCluster = errors.New("this node belongs to another cluster")

// ErrReplacedCluster is the ErrForeignCluster of a node that has met a later recovery of its own cluster.
var ErrReplacedCluster = fmt.Errorf("%w: a recovery of the catalog has replaced its cluster", ErrForeignCluster)

// clusterCheck compares a starting node's cluster with that of the other nodes. It lets a node without a
// cluster join one, and halts a node of another cluster. Without enough answers it keeps asking.
//
// No data depends on the halt, since the loop refuses the messages of other clusters in any case.
type clusterCheck struct {
	loop                     *eventloop.Loop
	view                     *cluster.View
	coordinators, otherNodes []domain.NodeID
	// references are the nodes whose disks decide: the configured coordinators and a few storage nodes.
	references []domain.NodeID
	// clusterIDs holds what each peer has stated last.
	clusterIDs map[domain.NodeID]uint64
	changed    eventloop.Signal
	// options.Host is nil for a gateway, which joins the recovered cluster at its next start.
	options    Options
	isReplaced bool
}

func startClusterCheck(loop *eventloop.Loop, view *cluster.View, options Options) {
	storageNodes := slices.DeleteFunc(slices.Clone(options.OtherNodes), func(node domain.NodeID) bool { return slices.Contains(options.DisklessNodes, node) })
	storageNodes = storageNodes[:min(len(storageNodes), maxReferenceStorageCount)]
	k := &clusterCheck{
		loop: loop, view: view, coordinators: options.Coordinators, references: slices.Concat(options.Coordinators, storageNodes),
		otherNodes: options.OtherNodes, clusterIDs: map[domain.NodeID]uint64{}, options: options,
	}
	loop.OnPeerCluster = func(peer domain.NodeID, clusterID uint64) {
		if !cluster.IsReplacedCluster(clusterID, loop.GetClusterID()) {
			k.clusterIDs[peer] = clusterID
		}
		k.haltIfReplaced(peer, clusterID)
	}
	loop.StartTask(func(task *eventloop.Task) {
		// A node that most references have agreed with later halts only for a recovery of its own cluster.
		for delay := probeInterval; !k.hasMajority(k.references, loop.GetClusterID()); delay = min(delay+probeInterval/5, time.Second) {
			k.probeNodes(task, k.references)
			if loop.GetClusterID() == 0 {
				loop.JoinCluster(k.findClusterWithQuorum(task))
				delay = min(delay, maxRetryDelay)
			}
			task.Sleep(max(delay, cluster.GetMinRetryInterval(len(options.OtherNodes))))
		}
		loop.OnPeerCluster = k.haltIfReplaced
	})
}

// haltIfReplaced needs no majority: the nodes that a recovery has given up may be one, and must not serve beside it.
func (k *clusterCheck) haltIfReplaced(peer domain.NodeID, clusterID uint64) {
	ownID := k.loop.GetClusterID()
	if k.isReplaced || !cluster.IsReplacedCluster(ownID, clusterID) {
		return
	}
	k.isReplaced = true
	haltNode := func() { k.loop.Halt(fmt.Errorf("met node %d: %w", peer, newReplacedError(ownID, clusterID))) }
	if k.options.Host == nil {
		haltNode()
		return
	}
	k.options.Host.SetValue(replacingClusterKey, strconv.AppendUint(nil, clusterID, 10), haltNode)
	k.loop.RunAfter(replacementWriteTimeout, haltNode)
}

func newReplacedError(ownID, replacingID uint64) error {
	return fmt.Errorf("%w %x by %x; its files are kept; start it with an empty data directory, unless it has only missed `kshard recover catalog apply`; "+
		"to give that recovery up, stop its nodes and run `kshard recover catalog` on the former disks", ErrReplacedCluster, ownID, replacingID)
}

// probeNodes asks nodes, and follows the references as soon as their answers suffice.
func (k *clusterCheck) probeNodes(task *eventloop.Task, nodes []domain.NodeID) {
	pendingCount := len(nodes)
	for _, node := range nodes {
		k.loop.Call(node, &probeRequest{}, probeTimeout, func(wire.Message, error) {
			pendingCount--
			k.changed.Broadcast()
		})
	}
	for pendingCount > 0 && !k.hasMajority(k.references, k.loop.GetClusterID()) {
		k.changed.Wait(task, probeTimeout)
		k.followReferences()
	}
}

// followReferences joins the cluster of most references, or halts the node if it belongs to another. Storage
// nodes alone cannot outvote several coordinators: they may all have been started on one set of old disks.
func (k *clusterCheck) followReferences() {
	for _, node := range k.references {
		clusterID := k.clusterIDs[node]
		if failpoint.IsEnabled("first-coordinator-joined") {
			k.loop.JoinCluster(clusterID)
		}
		isOnlyCoordinator := slices.Equal(k.coordinators, []domain.NodeID{k.loop.ID})
		if !k.hasMajority(k.references, clusterID) || (len(k.listMembers(k.coordinators, clusterID)) == 0 && !isOnlyCoordinator) {
			continue
		}
		k.loop.JoinCluster(clusterID)
		if ownID := k.loop.GetClusterID(); ownID != clusterID && !k.isReplaced {
			k.loop.Halt(fmt.Errorf("%w: its cluster ID is %x, but that of nodes %v is %x; its files are kept; "+
				"start it with its own data directory or an empty one, unless it has only missed `kshard recover catalog apply`", ErrForeignCluster, ownID, k.listMembers(k.references, clusterID), clusterID))
		}
		return
	}
}

// findClusterWithQuorum returns a cluster that has a majority of its coordinators and no fewer references than
// any other, or zero. It lets a node join while the storage nodes are down or empty.
func (k *clusterCheck) findClusterWithQuorum(task *eventloop.Task) uint64 {
	countReferences := func(node domain.NodeID) int { return len(k.listMembers(k.references, k.clusterIDs[node])) }
	// The random order reaches every source in time, also if all references have left the cluster.
	sources := slices.Concat(k.coordinators, k.otherNodes)
	k.loop.Random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	source := slices.MaxFunc(sources, func(a, b domain.NodeID) int {
		if k.clusterIDs[a] == k.clusterIDs[b] {
			return 0
		}
		return cmp.Compare(countReferences(a), countReferences(b))
	})
	if countReferences(source) == 0 {
		k.probeNodes(task, []domain.NodeID{source})
	}
	clusterID := k.clusterIDs[source]
	if clusterID != 0 && (k.hasMajority(k.coordinators, clusterID) || k.hasMajority(k.probeCatalogVoters(task, source), clusterID)) {
		return clusterID
	}
	return 0
}

// probeCatalogVoters asks and returns the voters in the state of source, which may have replaced the
// configured coordinators.
func (k *clusterCheck) probeCatalogVoters(task *eventloop.Task, source domain.NodeID) (voters []domain.NodeID) {
	message, _ := task.Call(source, &pollRequest{IsImmediate: true}, 2*probeTimeout)
	reply, ok := message.(*pollReply)
	if !ok {
		delete(k.clusterIDs, source)
		return nil
	}
	state, err := catalogstate.ApplyRecords(&cluster.State{}, reply.Delta.Records)
	if err != nil || len(state.Shards) == 0 {
		return nil
	}
	for _, voter := range state.Shards[0].ListVoters() {
		voters = append(voters, voter.GetNode())
	}
	k.view.SetCandidate(state)
	k.probeNodes(task, voters)
	return voters
}

// listMembers returns those of nodes that belong to clusterID.
func (k *clusterCheck) listMembers(nodes []domain.NodeID, clusterID uint64) []domain.NodeID {
	k.clusterIDs[k.loop.ID] = k.loop.GetClusterID()
	return slices.DeleteFunc(slices.Clone(nodes), func(node domain.NodeID) bool { return clusterID == 0 || k.clusterIDs[node] != clusterID })
}

func (k *clusterCheck) hasMajority(nodes []domain.NodeID, clusterID uint64) bool {
	return 2*len(k.listMembers(nodes, clusterID)) > len(nodes)
}

// MarkDiscovery implements wire.DiscoveryMessage.
func (*probeRequest) MarkDiscovery() {}

// MarkDiscovery implements wire.DiscoveryMessage.
func (*probeReply) MarkDiscovery() {}

// MarkDiscovery implements wire.DiscoveryMessage.
func (*pollRequest) MarkDiscovery() {}

// MarkDiscovery implements wire.DiscoveryMessage.
func (*pollReply) MarkDiscovery() {}
