package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/server/config"
)

func TestClustersWhoseNodesHaveNotStartedShareNoPort(t *testing.T) {
	isAssigned := map[string]bool{}
	// Each cluster starts from the addresses of the previous one.
	file := config.NewDefaultFile()
	AddNodes(file, cluster.RoleStorage, 5)
	for range 3 {
		var locks portLocks
		t.Cleanup(locks.releaseAll)
		require.NoError(t, assignAddresses(file, &locks, "127.0.0.1", 0, func(config.Node) bool { return false }))
		for _, node := range file.Nodes {
			for _, address := range node.ListAddresses() {
				require.False(t, isAssigned[address], "%s was assigned twice", address)
				isAssigned[address] = true
			}
		}
	}
	require.Len(t, isAssigned, 30)
}
