package upgrade

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestCopiedDirectoryRejoinsPeersOfThePreviousRelease(t *testing.T) {
	current := harness.BuildKshard(t)
	f := startCluster(t, buildRelease(t, previousRelease))
	f.writeObjects("before the copy")
	nodes := f.GetStatus(t).Nodes
	index := slices.IndexFunc(nodes, func(node harness.Node) bool { return slices.Contains(node.Roles, harness.RoleStorage) })
	node := nodes[index]
	f.StopNode(t, node.ID)
	harness.RequireCommand(t, "mv", node.DataDirectory, node.DataDirectory+"-original")
	harness.RequireCommand(t, "cp", "-a", node.DataDirectory+"-original", node.DataDirectory)
	f.installProgram(current)
	f.StartNode(t, node.ID)
	f.RequireSubcommand(t, "status", "--wait-until-safe", "60s")
	// The copy now completes each majority.
	other := nodes[index+1]
	require.Contains(t, other.Roles, harness.RoleStorage)
	f.KillNode(t, other.ID)
	f.writeObjects("after the copy")
	expected, _ := f.listObjects()
	f.StartNode(t, other.ID)

	f.Restart(t)
	f.waitForRestart(index, node.PID)
	actual, _ := f.listObjects()
	require.Equal(t, expected, actual)
	require.Equal(t, previousVersion, f.getStatus().FormatVersion)
}
