package clusterstatus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/witness"
)

// The coordinators 1 to 3 and the storage nodes 4 to 6 are in the zones a, b and c. Nodes from 7 on have been removed.
func TestStatusForbidsTheStopsThatStorageWitnessesDoNotSurvive(t *testing.T) {
	state, status := &cluster.State{}, admin.Status{Catalog: admin.Shard{Replicas: []domain.NodeID{1, 2, 3}}}
	for index, zone := range "abcabc" {
		id := domain.NodeID(index + 1)
		state.Nodes, status.Nodes = append(state.Nodes, cluster.Node{ID: id, Zone: string(zone)}), append(status.Nodes, admin.Node{ID: id, Zone: string(zone)})
	}
	setFirstWitnesses := func(nodes ...domain.NodeID) {
		needsNone := func(func(domain.NodeID) bool) bool { return true }
		needsTwo := func(isRunning func(domain.NodeID) bool) bool {
			return len(slices.DeleteFunc(slices.Clone(nodes), func(node domain.NodeID) bool { return !isRunning(node) })) >= 2
		}
		status.Problems = listWitnessProblems(state, []witness.StorageQuorum{
			{Coordinator: 1, Nodes: nodes, IsSatisfied: needsTwo}, {Coordinator: 2, IsSatisfied: needsNone}, {Coordinator: 3, IsSatisfied: needsNone},
		})
	}
	setFirstWitnesses(4, 5, 6)
	require.Empty(t, status.Problems)

	setFirstWitnesses(4, 5, 7)
	require.NoError(t, status.CheckSafeToStop())
	require.NoError(t, status.CheckSafeToStopZone("a"))
	require.ErrorContains(t, status.CheckSafeToStopZone("b"), "node 1 still needs the storage nodes [4 5 7]")
	require.NoError(t, status.CheckSafeToStopZone("c"))

	setFirstWitnesses(4, 7, 8)
	require.ErrorContains(t, status.CheckSafeToStop(), "would stall without another coordinator")

	status.Problems = listWitnessProblems(state, []witness.StorageQuorum{{Coordinator: 1}})
	require.ErrorContains(t, status.CheckSafeToStop(), "has not answered")
}
