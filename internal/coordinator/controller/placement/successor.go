package placement

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// SelectSuccessorNodes returns replicaCount nodes for a recovered shard. They include source unless its ID is zero.
// It prefers holders, which have the log of source and found the shard too, so that it does not depend on one disk.
func SelectSuccessorNodes(hosts []Node, source Node, holders []domain.NodeID, replicaCount int) ([]domain.NodeID, error) {
	var members []Node
	var nodes []domain.NodeID
	if source.ID != 0 {
		members, nodes = []Node{source}, []domain.NodeID{source.ID}
	}
	others := slices.DeleteFunc(slices.Clone(hosts), func(host Node) bool { return host.ID == source.ID })
	for index, host := range others {
		if slices.Contains(holders, host.ID) {
			others[index].ReplicaCount = -1
		}
	}
	nodes = append(nodes, SelectNodes(others, members, replicaCount-len(nodes))...)
	if len(nodes) < replicaCount {
		return nil, fmt.Errorf("a new shard needs %d storage nodes, but only %d can take it; add nodes, or give the lost ones empty data directories", replicaCount, len(nodes))
	}
	return nodes, nil
}
