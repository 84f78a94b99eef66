package monitor

import (
	"fmt"
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller/placement"
)

// GetReplicaBytes returns the disk space that a new replica of shard needs, with a margin for the writes during its copy.
func (o Observer) GetReplicaBytes(shard domain.ShardID) int64 {
	return o.Groups.ObserveShard(shard).Usage.DiskBytes * 9 / 8
}

// ListUsableBytes returns what each node's disk can take before it is near full, after the replicas that it is
// receiving. It omits the nodes that have not reported in this term.
func (o Observer) ListUsableBytes(state *cluster.State) map[domain.NodeID]int64 {
	usableBytes := map[domain.NodeID]int64{}
	for _, node := range state.Nodes {
		contact := o.Catalog.GetContact(node.ID)
		if byteCount := max(contact.Report.UsableBytes, contact.Report.SpareBytes); byteCount > 0 || contact.Report.IsLowOnSpace {
			usableBytes[node.ID] = byteCount
		} else if contact.HasReport {
			usableBytes[node.ID] = math.MaxInt64 // Its file system has no capacity.
		}
	}
	for _, shard := range state.ListDataShards() {
		for _, replica := range o.ListIncomingReplicas(shard) {
			if byteCount, isKnown := usableBytes[replica.GetNode()]; isKnown {
				usableBytes[replica.GetNode()] = max(byteCount-o.GetReplicaBytes(shard.ID), 0)
			}
		}
	}
	return usableBytes
}

// ListIncomingReplicas returns the replicas that are to replace others and have no vote yet.
func (o Observer) ListIncomingReplicas(shard cluster.Shard) []domain.ReplicaID {
	observation := o.Groups.ObserveShard(shard.ID)
	if !shard.IsReconfiguring() || !observation.HasLeader() {
		return nil
	}
	return slices.DeleteFunc(shard.ListVoters(), func(id domain.ReplicaID) bool { return observation.FindReplica(id).IsVoter })
}

// ListSparesWithSpace returns the spare nodes on which a replica of shard is known to fit. Without one, it returns those
// that have no replica at all. The copy may use their reserve at no other shard's expense, and they refuse what does not fit.
func (o Observer) ListSparesWithSpace(state *cluster.State, shard cluster.Shard) []placement.Node {
	spares := o.Nodes.ListSpareNodes(state, shard)
	if shard.ID == domain.CatalogShard {
		return spares
	}
	var fitting, empty []placement.Node
	usableBytes := o.ListUsableBytes(state)
	for _, spare := range spares {
		switch byteCount, isKnown := usableBytes[spare.ID]; {
		case !isKnown || !o.Groups.ObserveShard(shard.ID).HasUsage:
		case byteCount >= o.GetReplicaBytes(shard.ID):
			fitting = append(fitting, spare)
		case spare.ReplicaCount == 0:
			empty = append(empty, spare)
		}
	}
	if len(fitting) == 0 {
		return empty
	}
	return fitting
}

// DescribeSpaceShortage explains why shard gets no new replica.
func (o Observer) DescribeSpaceShortage(shard domain.ShardID) string {
	return fmt.Sprintf("no spare node has the disk space for %d MiB", o.GetReplicaBytes(shard)>>20+1)
}
