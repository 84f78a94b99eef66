package upgrade

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
	"github.com/rovana-cloud/kshard/test/harness"
)

// v0.3.0 answers no position query, and must not count its sender as a working replica.
func TestCopiedDirectoryWaitsForUpgradedPeers(t *testing.T) {
	current := harness.BuildKshard(t)
	f := startCluster(t, buildRelease(t, "v0.3.0"))
	f.writeObjects("before the copy")
	nodes := f.GetStatus(t).Nodes
	index := slices.IndexFunc(nodes, func(node harness.Node) bool { return slices.Contains(node.Roles, harness.RoleStorage) })
	node := nodes[index]
	f.StopNode(t, node.ID)
	harness.RequireCommand(t, "mv", node.DataDirectory, node.DataDirectory+"-original")
	harness.RequireCommand(t, "cp", "-a", node.DataDirectory+"-original", node.DataDirectory)
	f.installProgram(current)
	f.StartNode(t, node.ID)
	_, err := f.RunSubcommand(t.Context(), "status", "--wait-until-safe", "5s")
	knownissue.ExpectFailure(t, err, "does not hear from its replica")
	require.NotEmpty(t, f.getStatus().Problems)
	f.writeObjects("after the copy")
	expected, _ := f.listObjects()

	f.Restart(t)
	f.waitForRestart(index, node.PID)
	actual, _ := f.listObjects()
	require.Equal(t, expected, actual)
	require.Equal(t, codec.Version3, f.getStatus().FormatVersion)
}
