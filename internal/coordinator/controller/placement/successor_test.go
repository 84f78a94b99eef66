package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestSuccessorPrefersHoldersOfTheSourceLog(t *testing.T) {
	hosts := []Node{{ID: 1}, {ID: 2}, {ID: 3, ReplicaCount: 1}, {ID: 4, ReplicaCount: 9}}
	nodes, err := SelectSuccessorNodes(hosts, hosts[0], []domain.NodeID{1, 4}, 3)
	require.NoError(t, err)
	require.ElementsMatch(t, []domain.NodeID{1, 2, 4}, nodes)
}
