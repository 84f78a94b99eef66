package balancer

import (
	"math"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// The shards of a node share its cores, disk and network. A move therefore relieves only the nodes
// that hold a replica of the source and none of the destination. Each replica counts with the whole
// load of its shard, since leadership can move between the replicas at no cost.

// measureNodes sets p.nodeLoads and p.nodeTarget from p.loads.
func (p *planner) measureNodes() {
	var total Load
	isCounted := map[domain.NodeID]bool{}
	for _, shard := range p.Shards {
		for _, node := range shard.Nodes {
			p.nodeLoads[node] = p.nodeLoads[node].add(p.loads[shard.ID])
			if shard.IsAvailable {
				total = total.add(p.loads[shard.ID])
			}
			if shard.IsAvailable && !shard.IsDraining {
				isCounted[node] = true
			}
		}
	}
	p.nodeTarget = computeTarget(total, len(isCounted))
}

// listExclusiveNodes returns the nodes that hold a replica of shard and none of other.
func (p *planner) listExclusiveNodes(shard, other domain.ShardID) []domain.NodeID {
	return slices.DeleteFunc(slices.Clone(p.shards[shard].Nodes), func(node domain.NodeID) bool { return slices.Contains(p.shards[other].Nodes, node) })
}

// getPeakLoad returns the highest load among nodes, or zero if there is none.
func (p *planner) getPeakLoad(nodes []domain.NodeID, dimension Dimension) (peak float64) {
	for _, node := range nodes {
		peak = max(peak, p.nodeLoads[node][dimension])
	}
	return peak
}

// getMaxRelief returns the most load that is worth moving from source to destination. It is not
// positive unless the cluster is busy or the move relieves an overloaded node.
func (p *planner) getMaxRelief(source, destination domain.ShardID, dimension Dimension) float64 {
	if p.isBusy {
		return math.Inf(1)
	}
	relieved := p.getPeakLoad(p.listExclusiveNodes(source, destination), dimension)
	if getOverload(relieved, p.nodeTarget, dimension) <= p.threshold {
		return 0
	}
	return (relieved - p.getPeakLoad(p.listExclusiveNodes(destination, source), dimension)) / 2
}

// getNodeGain returns how much a move of load lowers the nodes' cost, per replica of the source.
func (p *planner) getNodeGain(move Move, load Load) (gain float64) {
	p.visitNodeChanges(move, load, func(node domain.NodeID, newLoad Load) {
		gain += getCost(p.nodeLoads[node], p.nodeTarget) - getCost(newLoad, p.nodeTarget)
	})
	return gain / float64(max(len(p.shards[move.Source].Nodes), 1))
}

// visitNodeChanges passes visit each node whose load changes when move transfers load.
func (p *planner) visitNodeChanges(move Move, load Load, visit func(node domain.NodeID, newLoad Load)) {
	for _, node := range p.listExclusiveNodes(move.Source, move.Destination) {
		visit(node, p.nodeLoads[node].subtract(load))
	}
	for _, node := range p.listExclusiveNodes(move.Destination, move.Source) {
		visit(node, p.nodeLoads[node].add(load))
	}
}
