package clusterstatus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog"
)

func TestReturnedGatewayIsAProblemUntilItsClientsAreBack(t *testing.T) {
	nodes := []cluster.Node{{ID: 1, Roles: []cluster.Role{cluster.RoleGateway}}, {ID: 2, Roles: []cluster.Role{cluster.RoleGateway}}, {ID: 3}}
	countProblems := func(connectionCount, expectedCount int64, remainingTime time.Duration) int {
		return len(listClientProblems(nodes, func(node domain.NodeID) catalog.Contact {
			return map[domain.NodeID]catalog.Contact{
				1: {Report: catalog.Report{ClientConnectionCount: connectionCount}, Clients: catalog.ClientReturn{RemainingTime: remainingTime, ExpectedCount: expectedCount}},
				2: {Report: catalog.Report{ClientConnectionCount: 50}, Clients: catalog.ClientReturn{ExpectedCount: 50}},
			}[node]
		}))
	}
	require.Equal(t, 1, countProblems(69, 70, time.Second))
	require.Zero(t, countProblems(70, 70, time.Second))
	require.Zero(t, countProblems(0, 70, 0))
	require.Equal(t, 1, countProblems(49, catalog.NoClientService, time.Second))
	require.Zero(t, countProblems(50, catalog.NoClientService, time.Second))
}
