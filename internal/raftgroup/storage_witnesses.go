package raftgroup

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// storageWitnessList holds the storage nodes that witness the disk of one coordinator.
//
// A write quorum is as small as the majority of one shard: nodes of two failure domains. The nodes that a read
// quorum lacks are no write quorum, so the two meet. With three or more domains, both survive the loss of one.
type storageWitnessList struct {
	// Domains holds the nodes of each failure domain, which is a zone or a single node.
	Domains [][]domain.NodeID
}

// Code implements codec.Coder.
func (l *storageWitnessList) Code(c *codec.Codec) {
	codec.CodeList(c, &l.Domains, codeNodes)
}

func codeNodes(nodes *[]domain.NodeID, c *codec.Codec) {
	codec.CodeList(c, nodes, func(node *domain.NodeID, c *codec.Codec) { codec.CodeInt(c, node) })
}

// groupByFailureDomain makes each node that zonesByNode lacks a domain of its own.
func groupByFailureDomain(nodes []domain.NodeID, zonesByNode map[domain.NodeID]string) (list storageWitnessList) {
	indexesByZone := map[string]int{}
	for _, node := range nodes {
		zone := zonesByNode[node]
		if index, found := indexesByZone[zone]; found && zone != "" {
			list.Domains[index] = append(list.Domains[index], node)
		} else {
			indexesByZone[zone], list.Domains = len(list.Domains), append(list.Domains, []domain.NodeID{node})
		}
	}
	return list
}

func (l *storageWitnessList) listNodes() []domain.NodeID { return slices.Concat(l.Domains...) }

func (l *storageWitnessList) isEqual(other storageWitnessList) bool {
	return slices.EqualFunc(l.Domains, other.Domains, slices.Equal)
}

// hasWriteQuorum needs one of two domains, and none of one, so that no single failure stops the writes.
func (l *storageWitnessList) hasWriteQuorum(hasStored func(domain.NodeID) bool) bool {
	missingCount := min(len(l.Domains)-1, getMajority(cluster.MinRedundantCount))
	for _, nodes := range l.Domains {
		if missingCount > 0 && slices.ContainsFunc(nodes, hasStored) {
			missingCount--
		}
	}
	return missingCount <= 0
}

func (l *storageWitnessList) hasReadQuorum(hasAnswered func(domain.NodeID) bool) bool {
	return !l.hasWriteQuorum(func(node domain.NodeID) bool { return !hasAnswered(node) })
}
