package upgrade

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/test/harness"
)

func TestDataDirectoriesAndBackupsOfEachReleaseOpenWhole(t *testing.T) {
	for release := range releaseCommits {
		t.Run(release, func(t *testing.T) {
			current, backupPath := harness.BuildKshard(t), filepath.Join(t.TempDir(), "backup")
			f := startCluster(t, buildRelease(t, release))
			f.writeObjects("flushed")
			f.SplitPrefix(t, "/registry/pods/", "namespace-5")
			expectedHistory, earlierRevision := f.listObjects()
			f.Restart(t)
			f.writeObjects("logged")
			expected, _ := f.listObjects()
			f.RequireSubcommand(t, "backup", backupPath)
			expectedVersion := max(f.getStatus().FormatVersion, codec.MinActiveVersion)
			f.Crash(t)

			f.installProgram(current)
			f.Start(t)
			requireObjects := func() {
				actual, _ := f.listObjects()
				require.Equal(t, expected, actual)
				actual, _ = f.listObjects(clientv3.WithRev(earlierRevision))
				require.Equal(t, expectedHistory, actual)
			}
			requireObjects()
			f.waitForFormatVersion(expectedVersion)
			f.RequireSubcommand(t, "finish-upgrade")
			requireObjects()
			for _, shard := range []uint64{1, 2} {
				f.MovePrefix(t, "/registry/secrets/", shard)
			}
			requireObjects()
			f.writeObjects("new")
			f.Stop(t)

			restored := startCluster(t, current)
			restored.RequireSubcommand(t, "restore", backupPath)
			actual, _ := restored.listObjects()
			require.Equal(t, expected, actual)
		})
	}
}

func TestNodeOnTheDirectoryOfAnotherClusterExitsAndKeepsItsFiles(t *testing.T) {
	current := harness.BuildKshard(t)
	other := startCluster(t, current)
	other.writeObjects("other")
	expectedOther, _ := other.listObjects()
	otherNodes := other.GetStatus(t).Nodes
	other.Stop(t)

	f := startCluster(t, current)
	f.writeObjects("own")
	expected, _ := f.listObjects()
	for _, role := range []string{harness.RoleCoordinator, harness.RoleStorage} {
		index := slices.IndexFunc(otherNodes, func(node harness.Node) bool { return slices.Contains(node.Roles, role) })
		node := f.GetStatus(t).Nodes[index]
		f.KillNode(t, node.ID)
		require.ErrorContains(t, f.runNodeUntilExit(node, "--data-dir", otherNodes[index].DataDirectory), "this node belongs to another cluster")
		f.StartNode(t, node.ID)
		f.waitForRestart(index, node.PID)
	}
	actual, _ := f.listObjects()
	require.Equal(t, expected, actual)

	for _, node := range otherNodes {
		require.NoDirExists(t, filepath.Join(node.DataDirectory, "quarantine-1"))
	}
	other.Start(t)
	actual, _ = other.listObjects()
	require.Equal(t, expectedOther, actual)
}
