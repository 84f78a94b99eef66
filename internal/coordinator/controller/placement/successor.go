package placement

import (
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// SelectSuccessorNodes returns replicaCount nodes for a recovered shard. They include source unless its ID is zero.
func SelectSuccessorNodes(hosts []Node, source Node, replicaCount int) ([]domain.NodeID, error) {
	var members []Node
	var nodes []domain.NodeID
	if source.ID != 0 {
		members, nodes = []Node{source}, []domain.NodeID{source.ID}
	}
	others := slices.DeleteFunc(slices.Clone(hosts), func(host Node) bool { return host.ID == source.ID })
	nodes = append(nodes, SelectNodes(others, members, replicaCount-len(nodes))...)
	if len(nodes) < replicaCount {
		return nil, fmt.Errorf("a new shard needs %d storage nodes, but only %d can take it; add nodes, or give the lost ones empty data directories", replicaCount, len(nodes))
	}
	return nodes, nil
}
